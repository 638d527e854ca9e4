# A request with an `Idempotency-Key` executed twice across an upgrade

Case: `idempotency_key_repeats_across_upgrade`. Found by a model tester on release 0.3.0.

**How it showed.** An addition committed through a node of 0.2.0. Its retry got `upgrade_required` with the outcome `not_submitted` and the advice to send it again, and then executed a second time.

**Cause.** Release 0.2.0 ignores the header, and the refusal did not say so.

**Fix.** The refusal has the outcome `unknown`, and says that an earlier attempt may have executed.

**Test.** `tests/TestRestoredLedgerServesNewSessionsBeforeTheFinalizeStep`.

**Why no more is possible.** A node of 0.2.0 stores nothing of the header. The ledger after its attempt equals the ledger after the same request without the header, after which the keyed request must execute. No later release can tell the two apart.
