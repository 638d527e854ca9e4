# A saved succession key outlived the forced rejoin that had discarded it

Case: `saved_succession_key_outlives_forced_rejoin`. A model tester found it in the code, and the case then showed it. No release has it.

**How it showed.** A forced rejoin lost a `standby set-key`. The standby was later promoted with the ledger's key, and the old cluster confirmed writes beside it.

**Cause.** `succession-key.json` outranked the ledger for good, although it is needed only while the store replays.

**Fix.** After its first linearizable read, a node takes the ledger's key, saves it, and polls its standbys again before it serves. Deleting the file in `force-rejoin` was rejected, because the command runs on some nodes only.

**Test.** `successor/TestSavedKeyEndsIfTheLedgerHasLostIt` and the case.

**Cost.** One more poll on such a node. The key that the lost record had replaced is valid again, so `standby set-key` must be repeated.
