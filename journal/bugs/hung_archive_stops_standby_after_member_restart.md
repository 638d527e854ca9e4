# While the archive hangs, one member's restart stops the standby for 15 s

Case: `hung_archive_stops_standby_after_member_restart`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault beside maintenance. The S3 server hangs. The members are restarted one at a time with SIGTERM, while the others serve.

**Promise:** STANDBY-2 and PERF-6 (docs/operations/standby.md#reading-from-a-standby): the standby serves reads, and lags under 2 s. docs/operations/archive.md#outages-and-alarms, by which an outage affects only pruned records.

**Observed:** the standby's lag reached 20.2 to 20.7 s in 4 of 4 runs. Beyond 5 s a node is not ready, and a loss of the site would lose those writes, which the archive lacks too. The hang alone kept the lag below the case's limit of 6 s. The control, with the restarts alone, had at most 0.6 s in 3 of 3.

**Cause:** after any failed request to one member, `runRound` reads the archive before it tries the next (internal/replication/standby/follower.go:150). It holds the turn until the bucket's stall timeout of 15 s. Each further failed endpoint can cost that again.

**Elsewhere:** line 170 does the same in each round while a node is more than 500,000 versions behind. At 30,000 a second it would then gain almost nothing (not run).

**Fix:** A node reads the archive only after every endpoint has failed in turn. After a read that fails without a record, it leaves the archive alone for four times that duration, which also bounds the loss of a node that is far behind. The case's highest lag fell from 15 s to 0.7 s.

**Test:** the case.

**Cost:** After the loss of a silent cluster, the first read of the archive comes up to 2 s per member later. A promotion reads it regardless.
