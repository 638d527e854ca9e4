# `recover` took a partly erased write for a torn one

Case: `recover_takes_zeroed_block_for_torn_write`. Found by a model tester.

**How it showed.** The only log with an acknowledged write of 20 kB was zeroed from the third block of that write. `recover` succeeded without the write, and reported no damage and no possible loss.

**Cause.** The salvage assumed that a last group whose last block is zero was never synced. A model developer found a sibling: zeros from within the padding of a group erase the flag that announces its end marker, so the log looked like a complete one of an earlier release.

**Fix.** Every invalid last group is damage that may hide entries. A group without metadata needs an end marker if its predecessor did, since an earlier release writes metadata when it takes over a log. Zeros from the padding of a group with metadata stayed undetected until [a tag in the manifest](zeroed_wal_padding_hides_later_writes.md) replaced that rule.

**Test.** `backup/TestLogThatIsZeroedFromAnySectorNeedsAcceptLoss`, and the mutation `restore-source/zeroed-padding-hides-log-end`.
`TestRecoverKeepsEveryWriteThatASurvivorHolds`, `TestRestoreAndRecoverFollowTheMembers` and `TestBackupModel` kill their survivors. They now add the flag if the node's own replay finds a torn write, and still require every acknowledged write.

**Cost.** A write that a kill or a power loss did tear also needs `--accept-loss`, unless the intact survivors include a member of every majority.

**Failed attempts.** None.
