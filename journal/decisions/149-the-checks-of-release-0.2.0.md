# The checks of release 0.2.0

The product is that of commit 4b761d74, built without cgo. Everything ran on one 32 vCPU machine.

| Check | Result |
|---|---|
| The project's 589 cases | 532 passed, and the 57 open ones failed as expected. Two further open cases were added afterwards |
| The 202 scripts in their first form | 200 passed. [One](../bugs/audit_misjudges_pruned_directory_by_path.md) failed because it gives `audit members` nothing to write. [One](../bugs/confirmed_rejoin_with_damaged_wal_tail.md) had no verdict, because the WAL now ends in a marker. Their corrected copies passed |
| A model tester's check of the promises: five unprivileged nodes with TLS, default sizes and no archive, 4,000 terminals, 240 s | 29,726 commits a second, and no violation in 7.1 million transactions. The faults were 12 kills, 4 terminations, 8 pauses, 16 cuts, 5 power losses and 2 wipes, beside a replacement, a backup and a restore |
| Rolling upgrades under load from 0.1.0 and 0.2.0-dev, each with a directory archive and an S3 archive | All four passed, with 55,300 acknowledged writes. Their data, archives, backups, receipts and outboxes opened whole |
| [The soak](../bugs/soak_fails_on_disk_growth.md), 20 minutes | Passed, with a p99 of up to 4.6 s while the host withheld CPU time |
| [The cost](145-what-the-first-fixes-cost.md) against 1ef112a | 5% more CPU time when calm, and 10% more disk bytes |

In a first run of the upgrades, one node of 0.2.0-dev never answered at its first start, before any upgrade. The cases were using the same range of ports, and the logs were not kept.

## Two cores

`bench --local` passed in a fresh clone on two cores, at the 1,500 handoffs a second that it chose. `go test ./...` failed there: Go ended the process tests after 11 minutes, with 211 of them waiting.
Run as 16 parts on two cores each, they took 23 minutes in sum. The README's command therefore has `-timeout 60m`.

One of those tests failed. `TestOnlyVoterRebuildsAnUnreadableStore` waited for the snapshot of version 0, because its fixture took the version from a status, and the applied state lagged the 75 acknowledged writes.
The fixture now waits for at least the snapshot that those writes imply.

## Two mutation checks

`outcomes/first-write-has-no-ledger` survived once a client without a credential probed for a second reason. Its test now also covers a change of members, which has only the first.
`trust/proof-has-the-handshake-limit` failed with another message if a map gave its subtests in another order, because the runner stopped at the first failure. After an unexpected failure, the runner now runs all subtests.
