# The store's tables reduce the connection limit to zero (open)

Case: `table_count_closes_all_client_connections`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall (each replica holds the same rows)

**Trigger:** plain use, at the supported minimum of 1,024 open files. One client writes until the store has 125 tables: 300 MB at `--snapshot-interval=10`. It then gets keys that are not in the page cache.

**Promise:** OPS-1 and CORE-15. docs/operations/cluster.md#sizing plans two descriptors per 40 MB of store.

**Observed:** in 3 of 3 runs the node logged `max_connections=0` and reset every new connection, `/healthz` included, with 249 of 1,024 descriptors open. It still did 45 s later: an idle store does not compact. One run with default parameters did the same after 4.2 GiB of rows (134 tables). Under continuous load, two outages lasted about a minute each. The control (4,096 files) passed, and so did release 0.2.0, whose store had 68 tables.

**Cause:** internal/server/admission/connections.go:34 subtracts 1.5 times internal/storage/store/metrics.go:26, so 4.5 descriptors per table with a direct descriptor, from about 500. There is no lower bound. The width of a tier (internal/storage/engine/width.go:125) is fitted to memory, but not to descriptors.

**Elsewhere:** by calculation, 4,096 files give zero at about 800 tables. `baseDescriptorCount` (448) ignores the WAL segments that `wal_retention_minutes` keeps open.

**Fix hint:** keep a minimum of connections. Limit direct descriptors and the width to the reserve, and correct the sizing rule.
