# A cancelled read of the archive made a rebuilt node copy the pruned chunks

Case: `cancelled_archive_read_copies_pruned_chunks`. A model tester found it while trying to break [the cancellation](disk_lost_removal_does_not_end_archive_read.md), and proposed the fix. No release has it.

**How it showed.** A node was wiped beside a lost member, which was removed or returned during the node's read of the archive. Its `ledger/` grew from 1.3 MB to 81 MB, with a retention of 128 KiB. On a small disk it stopped serving for up to 15 s.

**Cause.** The node kept its survey of the peers for four times the duration of the read. That survey counted the lost member as a holder of every chunk, and the peers serve pruned chunks from the archive.

**Fix.** A cancelled read discards the survey.

**Test.** The case, which failed before the fix. It takes over a minute, so CI does not run it. The mutation `last-copy/skip-what-a-peer-holds` follows the rewritten condition.

**Cost.** None.

**Limits.** By reading, any other failure of that read starts the same copy. A cancelled read on the leader raised the alarm that the replaced node must stay, once, until its next check.
