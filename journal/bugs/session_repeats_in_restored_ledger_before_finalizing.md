# A session repeated a request in a ledger that 0.2.0 had restored

Case `session_repeats_in_restored_ledger_before_finalizing`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** Before the finalize step, a retry and an outbox image each executed again.

**Cause.** The entry node added the ledger's tag to the session's ID, and the outcome was under the ID without it. The design had dismissed a restore by the old release after sessions were in use.

**Fix.** At version 2, a restored ledger answers `upgrade_required` to every session. Nothing in a request proves that it is newer than the restore. Test: `tests/TestUpgradeKeepsTheAnswersOfARestoredLedger`.
