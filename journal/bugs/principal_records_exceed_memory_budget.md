# A prefix admin's principals exceed the memory budget, also after restarts (open)

Case: `principal_records_exceed_memory_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use, at the stated limits. The admin of one prefix creates about 9,500 principals, a tenth of the limit, each with 64 grants of 1 KiB.

**Promise:** OPS-1, docs/reference/configuration.md; the limits in docs/operations/security.md.

**Observed:** 2 of 2 runs failed. With a budget of 768 MiB, the node exceeded it while running, and reached 1,360 and 1,383 MiB after a restart. The control with short prefixes had 437 MiB. With 2 GiB and 16,000 principals, SIGTERM took 37 s, and the restart reached 2,789 MiB and was not ready after 40 s. The table is replicated, so this would hit every node.

**Cause:** internal/model/access/change.go:56 limits only the number of names, which allows 6.5 GB of grants. Every node holds them all, in no share of the budget. internal/server/security/saved_principals.go:121 encodes the whole table in memory for each save. A start reads that file whole (line 59) into a second table, and internal/storage/store/system.go:37 scans all records into one page.

**Elsewhere:** internal/admin/restore/discarded.go:87 also reads all principals as one page.

**Fix hint:** refuse a change beyond a total size of all records, and stream the file and the scan.
