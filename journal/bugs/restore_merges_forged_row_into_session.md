# A restore merged a forged row into a session

Case `restore_merges_forged_row_into_session`. A model tester found it.

**How it showed.** As in [the earlier bug](earlier_node_lets_reader_supersede_session.md), but after a restore of a backup at version 2.

**Cause.** A claim has no record, so the restore dropped it.

**Fix.** The replay gives each session the claim of the principal of its first record. It does not in a ledger that 0.2.0 restored, where the first record after the snapshot may be the forged one, and dropping the owner's rows would repeat requests. There, a forged row still makes the session's later ordered requests void.
