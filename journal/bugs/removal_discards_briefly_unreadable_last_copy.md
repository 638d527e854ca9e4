# A removal discarded a last copy that was briefly unreadable

Case: `removal_discards_briefly_unreadable_last_copy`. A model tester found it.

**How it showed.** `member remove` succeeded while the only holder of an intact file got `EIO` for it, or could not list `ledger/`. 0.2.0-dev fails the case too.

**Cause.** The check took an unverified file for a missing one, and status 503 for the silence of a lost disk.

**Fix.** A holding lists its unreadable chunks. They may exist, for a removal and for the readiness of a rebuilt node. So may every chunk of a leaving member that answers 503.

**Tests.** `catchup/TestErrorIsNoProofThatAMemberLacksAChunk`, and the mutations `last-file-unreadable-counts-as-absent` and `last-file-holder-unavailable`.

**Cost.** If the other voters lack a chunk, a member with a failed disk must be stopped before its removal.

**Limit.** By reading, a member whose disk hangs for the 2 s of the survey still counts as silent, and one that answers 503 shows no detached chunks.
