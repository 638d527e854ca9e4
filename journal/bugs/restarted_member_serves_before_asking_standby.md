# An old member confirms writes before it has asked a recently registered standby

Case: `restarted_member_serves_before_asking_standby`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several faults. The standby was registered after the member's last flush point, so within its last 50,000 versions. The site is lost, and `--accept-loss` promotes. The old node restarts, and the standby takes 0.6 s to answer it, which is within the poll's timeout.

**Promise:** STANDBY-12 (docs/operations/standby.md#the-old-cluster): a member asks the standby before it serves after a start.

**Observed:** a cluster of one node confirmed 51 or 52 writes, and then answered 421. The successor lacks them. 3 of 3 runs failed. The control, with a flush point after the registration and the same pause, confirmed none in 2 of 2.

**Cause:** `awaitsPoll` is computed once, from the keys of the flushed store (internal/server/successor/tracker.go:133). Settings that the WAL replays later start a poll, but do not hold back the clients.

**Elsewhere:** by reading, a rebuilt node also opens an empty store first. If the flushed settings name only an earlier standby, the first poll goes there, and the next follows a second later (line 222).

**Fix:** Any settings with a standby that a node applies [before it has caught up](../decisions/394-what-a-node-knows-before-it-has-caught-up.md) hold back its clients until a poll with those settings has ended. The hint alone would not do: a node can accept a write before it has applied them, so the leader decides nothing meanwhile either.

**Test:** `successor/TestNodeAsksEachReplayedStandbyBeforeItServes` and `sequencer/TestSuspendedLeaderDecidesNoRequest`.

**Cost:** One linearizable read per start, and up to one more poll of 1 s.
