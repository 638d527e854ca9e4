# The cost of cluster version 3

    ledgerkv bench --local --tls --rate 30000 --duration 12s [--fault leader-kill]

Release 0.2.0 (61fc3961) and 066bf7b3 ran alternately on an otherwise idle 32 vCPU AMD EPYC virtual machine, each with a new cluster. All twelve runs exited with status 0, passed their checks, and committed 29,600 to 29,750 handoffs a second.
Each cell lists the three runs in order. Times are in milliseconds, and CPU and disk are per handoff, for all nodes together.

| Build | Fault | p50 | p99 | Longest commit gap | CPU, µs | Disk, bytes |
|---|---|---|---|---|---|---|
| 0.2.0 | None | 2.48, 2.37, 2.30 | 5.38, 4.64, 4.48 | 7.5, 8.5, 3.0 | 293, 275, 277 | 8,006, 8,054, 8,092 |
| 066bf7b3 | None | 2.38, 2.37, 2.38 | 4.54, 4.54, 4.54 | 3.3, 3.6, 2.8 | 281, 275, 277 | 8,116, 8,125, 8,125 |
| 0.2.0 | Four leader kills | 2.54, 2.73, 2.54 | 6.50, 6.94, 6.59 | 11.1, 6.8, 8.5 | 289, 294, 287 | 8,346, 8,280, 8,223 |
| 066bf7b3 | Four leader kills | 2.54, 2.43, 2.69 | 7.04, 6.69, 7.01 | 7.7, 9.2, 5.5 | 290, 285, 297 | 8,301, 8,301, 8,185 |

Two medians are worse than the range of 0.2.0: the disk bytes without faults, by 0.9% against its median, and the p99 with leader kills, 7.01 against 6.59. The others lie within that range. Three runs cannot establish differences this small.

## The generators differ

Each build generated its own load. The newer generator keeps its timers precise with a yielding goroutine ([journal/177](177-a-generator-that-keeps-up.md)). Waits count from the scheduled time, so this can favor the newer build; I did not measure by how much.
Both use the plain driver with chosen transaction IDs, so these runs do not measure the sessions that the shipped clients now send.

## The default tests on two cores

`go test ./...` of 066bf7b3 ran once with an empty `GOCACHE`, downloaded modules, and `taskset` on two vCPUs that `lscpu` lists as separate cores. **It did not finish within its timeout of 274 s,** which was all the time that remained for the measurement, so its duration is unknown.
By then, 60 packages had passed and none had reported a failure. The slowest of those were `storage/archive` (28 s), `server/httpapi` (18), `storage/store` (15), `admin/backup` (14), `storage/migrate` (12) and `replication/catchup` (12).
