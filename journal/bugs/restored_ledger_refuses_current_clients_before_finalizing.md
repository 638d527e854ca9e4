# Before finalizing, a restored ledger refused every write of a current client

Case: `restored_ledger_refuses_current_clients_before_finalizing`. Found by a model tester on release 0.3.0.

**How it showed.** `put` got `upgrade_required` in a ledger that 0.2.0 had restored.

**Cause.** At cluster version 2 a session needs the ledger's tag, under which its outcomes from before the restore are not found. [An earlier fix](session_repeats_in_restored_ledger_before_finalizing.md) refused all sessions, since no request proves that it is newer than the restore.

**Fix.** The request table proves it. A node reads once which sessions have a row without the tag, refuses only those, and tags the others. See [402](../decisions/402-identity-before-finalizing.md).

**Test.** `tests/TestRestoredLedgerServesNewSessionsBeforeTheFinalizeStep`.

**Cost.** One scan of the request table per start of a node, in such a ledger only. An import, and a chosen ID with `first_ledger`, still wait for the finalize step there.
