# A rebuilt node reads its whole state a second time before it serves, if a needed voter was away for more than 5 s (open)

Case: `rebuild_compares_whole_state_twice`. A model developer wrote it for a known limit of [decision 325](../decisions/325-leases-at-every-voter.md).

**Trigger.** Three nodes with a state of 40 MB. Node 3 is behind the WALs, and copies and hashes the state of node 2 while node 1 is down. Node 1 returns after 15 s.

**How it shows.** With a state of 40 MB, the node read 63 MB more after the voter's return, before it was ready. Without the outage it was ready by then. The case counts bytes, and does not cover a source whose oldest base the others have just deleted.

**Cause.** After 5 s the node marks its copy as unconfirmed, and later compares a hash of its current state in place of the hashes of the copied files.

**Fix.** None is built.
