# A leader whose entries did not arrive was never replaced

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/leader_that_cannot_replicate_is_not_replaced.py`.

**How it showed.** Behind an MTU black hole, the leader's heartbeats arrived and its entries did not. Nothing committed for 31 s, and the term stayed.

**Cause.** The quorum check counts any message, and the check of the disk looks only at committed entries.

**Fix.** One monitor ignores the cause. It finds a stall if an entry is uncommitted, or any node holds a write, and nothing advances for 5 s. Followers flag their held writes, so it also covers requests that never arrive. The leader then starts a transfer and asks its followers for an election, because either may be impossible. Answers and completed reads count as progress, each such event multiplies the timeout by four up to 80 s, and a backlog of flushes multiplies it by six.

**Tests.** `TestLeaderIsReplacedWhileRequestsTimeOut` has six faults. `TestLeaderThatAnswersSlowlyIsKept` and `detector/TestStallMonitor` cover the leaders that must stay.

**Cost.** A stall of over 5 s that all nodes share now causes an election. One new flag in Raft's envelope, which earlier releases ignore.
