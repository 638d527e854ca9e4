# A ready standby refuses reads by any time after the last record (open)

Case: `standby_refuses_reads_by_recent_time`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. The cluster is idle. A client asks the standby for a get or a scan with `as_of`, or a history with `before`, by a past time that follows the last write.

**Promise:** STANDBY-2 (docs/operations/standby.md#reading-from-a-standby): it serves gets, scans, history and watches. docs/reference/history.md#times: for a time later than its newest record, a node catches up, and answers 503 only without a majority.

**Observed:** the cluster answers 200. The ready standby answers 503, `no majority confirmed that it has passed`, until the cluster commits another record. A watch with `after` as a time got the same answer in a separate run. 4 of 4 runs failed. The control, with one further write, passed 3 of 3.

**Cause:** `CommitTimeBarrier` (internal/server/ledgerread/time_search.go:100) submits a request, which a standby never forwards (internal/server/node/succession.go:55).

**Elsewhere:** by reading, a busy standby also refuses at once for a time within its lag, where it could wait for the next round.

**Fix hint:** let `/v1/backup/position` commit the barrier on request, and return the store's time. Otherwise wait for a later record, and document the limit.
