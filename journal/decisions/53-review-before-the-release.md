# Review of the last changes before 0.1.0

A model that wrote none of the code read the changes after 48d14bc for lost data, wrong answers, hangs and unbounded
growth. It skipped the file splits and renames. Each defect below has a test that failed before its fix.

## Found and fixed

| Defect | Fix | Test |
|---|---|---|
| A data directory need not be empty. If it had a directory `trash`, the node deleted every file in it, one second after its start | Moved files get the suffix `.ledgerkv-removed`, and only those are freed | `TestForeignFileInTrashDirectoryIsKept` |
| A file was truncated although its rename into the trash was not synced. A file system that reorders the two could show a truncated file under its old name after a power loss. Not observed on a real one | One directory sync per batch; if it fails, the files are removed whole | `TestFileIsTruncatedOnlyAfterItsRenameIsDurable` |
| `quorum_lost` came late: after 877 ms instead of 750 in the first simulated seed. Its check had no timer, and had relied on the forwarder's scan every 10 ms | The loop wakes at the leaderless timeout | `TestHeldWriteIsAnsweredAtLeaderlessTimeout` |
| A follower with a stalled disk answers heartbeats and holds every applied entry, so it counted as current. A lagging follower that the majority then needed stayed paced until the heartbeat interval grew, for seconds | No pacing while a proposal is 200 ms late. A lower threshold could let one slow commit release a burst that causes the next | `TestFollowerIsNotPacedWhileCommitsStall` |
| A failed leadership transfer had no timer either. An idle leader aborted it at its next heartbeat, so writes waited up to 500 ms instead of about 50 | The loop wakes at the abort time | `TestIdleLeaderWakesToAbortFailedTransfer` |

## Read without a finding

| Change | Why it holds |
|---|---|
| Truncation in the trash | The link count and the write lease are checked after the rename, when no former name leads to the file. A snapshot's, backup's or operator's link, and any open descriptor, prevent it |
| Trash on a full disk | Files are removed whole below 4 GiB free, which is above the 1 GiB at which a node resumes. A batch that is 10 s behind is removed whole too |
| Truncation of a torn chunk in place | Only `.open` files are truncated, and restores link only sealed ones. A reopened chunk has no synced bytes, so `Open` syncs it |
| Catch-up | The roots of a group of deltas are checked after the parallel copy has ended and the ledger is synced, and before the first delta is applied |
| Empty ranges of scans | A range is a statement about all keys, whatever the prefix, at a write count of its memtable. Every later write is in that memtable or a newer one. Applying deltas excludes scans and replaces the memtable; a rebuild opens a new store |
| Named successor | It only rotates the order of campaigns. A dead one costs one rank delay; a removed one or a learner is not among the voters, and the old order applies |
| Withdrawn pre-votes | The candidate with the longest log and the lowest ID never withdraws, and each campaign resets the flag |
| Steal time handover | At most one attempt per process in 10 minutes, with the abort timer of any transfer |
| Forwarder | Each deadline lowers the scan time when it is added. A resend is at least 1 s after its send, and so is the next scan at most |
| Stream's 5 ms wait | The timer, a full group and the end of the input each end it |
| Flush delay by the depth of L0 | The depth has no fixed limit now, but each sublevel lengthens the delay, and a failed compaction fails the flush |
| Retired clients | The marker has the highest number, so it is never evicted. A repeated retirement changes nothing, and it survives deactivation |

## Simulator

At 8078825, before these fixes, seeds 1 to 17,500 of `TestRandomSchedules` and 1 to 3,500 of
`TestRandomMembershipChanges` passed, in ten minutes on one separate 8-core machine. The random runs found none of the
defects above.

## Left

- A client without `Options.LedgerID` sends `Ledger-Id: *` in every attempt of a call that began before its first
  response. If its endpoints span two ledgers, such a write can execute in the other one. The call then rejects that
  response, and a write that fails so has the outcome `unknown`. Credentials directories set the ID.
- The sync of the trash directory does not cover the earlier removal of another link to the same file. That order
  relies on the file system's journal.
- The simulator does not run `internal/trash` or the truncation in place, because its files have no descriptor.
