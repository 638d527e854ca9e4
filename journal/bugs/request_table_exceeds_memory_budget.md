# The request table alone exceeds a small memory budget (open)

Case: `request_table_exceeds_memory_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. With `memory_budget = "768 MiB"`, 124,000 sessions take turns and commit 64 small writes each, within a day. The state has 1,000 keys.

**Promise:** OPS-1, docs/reference/configuration.md; docs/operations/cluster.md says that memory grows with clients "up to `memory_budget`".

**Observed:** 2 of 2 runs failed; the case stops loading at the first excess. The same writes in 1,000 sessions peaked at 523 MiB. A longer run reached 937 MiB and stayed there. Its stream rate fell from 100,000 to 17,000 lines a second, and it then committed 3,300 of 10,000 offered handoffs a second on 2 to 3 cores. The table is replicated, so every node would do so at once.

**Cause:** internal/storage/requesttable/table.go:47 keeps 200,000 clients and 8 million outcomes whatever the budget. window.go:101 doubles each buffer, so 64 outcomes take 4 KiB. page.go:92 adds 16 bytes per client and flush. Together that is about 680 MB, while internal/server/config/memory.go:7 allows 384 MiB for the whole replica, and names only memtables, log cache and speculation.

**Elsewhere:** `Loader.finishClient` also allocates twice the size, so a restart should not help. With the default budget, the excess comes out of the clients' share, which admission still grants.

**Fix hint:** grow windows in small steps, count the table in the replica's share, and raise the minimum budget to match.
