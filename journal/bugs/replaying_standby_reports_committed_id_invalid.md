# A new standby of a promoted ledger reports a committed transaction as `invalid`

Case: `replaying_standby_reports_committed_id_invalid`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use, in an `--insecure` cluster. A promoted ledger gets a standby that replays from version 1, as when switching back. Meanwhile a client asks that standby for the status of a transaction of the promoted ledger.

**Promise:** STANDBY-2, and docs/reference/api.md#transaction-status: `invalid` is final, and an ID that was reported `committed` never gets another status from that ledger.

**Observed:** the node answers 200 with `invalid` for as long as it replays the ancestor, and then `committed`. There were 47 to 63 such answers per run, with 300,000 records. 4 of 4 runs failed. The control, which asks once the node is ready, passed 3 of 3. By reading, TLS hides this, because a node without recent principals answers 503.

**Cause:** `clientBackend.GetTransactionStatus` (internal/server/node/backend.go:46) asks the store without a wait. The store still has the ancestor's genesis, whose term limit makes each ID of a successor invalid (internal/storage/store/read.go:203). Only `WaitUntilDecided` has the guard (internal/replication/standby/progress.go:156).

**Elsewhere:** a standby of a restored ledger replays an ancestor in the same way.

**Fix:** A standby answers a status request with 503 while its store belongs to an ancestor, by the guard of its session reads.

**Test:** the case.

**Cost:** None.
