# A ready standby refuses reads by any time after the last record

Case: `standby_refuses_reads_by_recent_time`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. The cluster is idle. A client asks the standby for a get or a scan with `as_of`, or a history with `before`, by a past time that follows the last write.

**Promise:** STANDBY-2 (docs/operations/standby.md#reading-from-a-standby): it serves gets, scans, history and watches. docs/reference/history.md#times: for a time later than its newest record, a node catches up, and answers 503 only without a majority.

**Observed:** the cluster answers 200. The ready standby answers 503, `no majority confirmed that it has passed`, until the cluster commits another record. A watch with `after` as a time got the same answer in a separate run. 4 of 4 runs failed. The control, with one further write, passed 3 of 3.

**Cause:** `CommitTimeBarrier` (internal/server/ledgerread/time_search.go:100) submits a request, which a standby never forwards (internal/server/node/succession.go:55).

**Elsewhere:** by reading, a busy standby also refuses at once for a time within its lag, where it could wait for the next round.

**Fix:** the standby asks a member for `/v1/backup/position?barrier=true`, which commits a time barrier and returns the store's time. Once the standby has every record that preceded the answer, it takes that time for its own. A member of 0.3.0 refuses the parameter, and the read then fails as before.

**Test:** `tests/TestStandbyReadsByATimeAfterTheLastRecord`.

**Cost:** such a read takes a request to the cluster and one round of the standby.
