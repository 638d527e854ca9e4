# An old member confirms writes before it has asked a recently registered standby (open)

Case: `restarted_member_serves_before_asking_standby`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several faults. The standby was registered after the member's last flush point, so within its last 50,000 versions. The site is lost, and `--accept-loss` promotes. The old node restarts, and the standby takes 0.6 s to answer it, which is within the poll's timeout.

**Promise:** STANDBY-12 (docs/operations/standby.md#the-old-cluster): a member asks the standby before it serves after a start.

**Observed:** a cluster of one node confirmed 51 or 52 writes, and then answered 421. The successor lacks them. 3 of 3 runs failed. The control, with a flush point after the registration and the same pause, confirmed none in 2 of 2.

**Cause:** `awaitsPoll` is computed once, from the keys of the flushed store (internal/server/successor/tracker.go:133). Settings that the WAL replays later start a poll, but do not hold back the clients.

**Elsewhere:** by reading, a rebuilt node also opens an empty store first. If the flushed settings name only an earlier standby, the first poll goes there, and the next follows a second later (line 222).

**Fix hint:** set `awaitsPoll` for each new standby address that is applied before the node has first caught up.
