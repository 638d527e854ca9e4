# Sorting the outcomes before the upgrade

## Problem

The upgrade record [copied every row of an outbox](151-moving-outcomes-to-version-3.md) while it was applied. With 1.5 million rows, writes
[paused for about 2 s, and the peak memory rose by 150 to 335 MiB](../bugs/finalizing_stalls_writes_for_every_outbox_row.md). Both were linear in the rows, and two rounds of tuning had only lowered the slope.

## Options

| Option | Verdict |
|---|---|
| Make less garbage, or collect during the copy | It passes the case, and stays linear |
| Find the old rows at a session's first request | The old keys start with the principal, so each new session costs a seek for each of 4,000 principals, for ever |
| Copy in replicated batches | Before the record it changes version 2. After it, sessions wait as long as before |
| Copy in the flush of the record, while only sessions wait | The case's probe has no session and would pass, but every shipped client would wait |
| Sort the rows on disk before the record, and merge them at a lookup and in the flush | Chosen |

## Design

Each node starts an external sort, with runs of 8 MiB, when the finalize step raises its minimum version. It serves meanwhile, and the leader proposes the record once its own sort has ended.
The record adds only what is in memory: the rows since the start of the sort, and the active clients, which the request table bounds. The runs are then a part of the record's memtable, and its flush streams the merged rows into the delta.

The runs hold source rows, not results. The merge takes the last row of each client, and drops those that are forgotten at the record. So the delta does not depend on when the sort ran, which a test checks byte for byte.
A restore, a standby and a node that replays the record after a crash sort at the record, with the same bound on memory.

## Result

All runs shared a busy host, so the times show only the shape. The case is unchanged, and allows 256 MiB.

| Series of the case | Load of the host | Verdicts | Growth, MiB | Longest write, s |
|---|---|---|---|---|
| With a map as the sort's buffer | 110 to 220 | 7 passes | 94 to 222 | 0.6 to 2.6 |
| With reused buffers | 130 to 180 | 15 passes, and then 3 concurrent runs exceeded the case's 115 s | 71 to 222 | 0.6 to 1.6 |
| The same | 70 to 200 | 20 passes, and 1 run exceeded 115 s beside two that took 112 and 114 s | 88 to 210 | 0.5 to 4.6 |
| The same, at normal priority | About 80 | 20 consecutive passes | 46 to 236 | 0.5 to 0.8 |

The growth is the collector's headroom over the case's 200,000 active clients: the heap may triple before a collection. Reusing the sort's buffers did not lower it, and the margin to the limit is small.

`BenchmarkUpgrade` ran once, with the first buffer and at a load of about 180. Each size has 200,000 active clients.

| Rows | Sort, s | Applying the record, s | Flush, s |
|---|---|---|---|
| 500,000 | 0.5 | 1.6 | 1.4 |
| 1,500,000 | 3.0 | 2.1 | 3.6 |
| 6,000,000 | 14.2 | 1.9 | 10.1 |

## What is still linear

- The command waits for the sort, and the runs take about 100 bytes of disk for each row until the flush ends.
- The flush of the record takes time in proportion to the rows. Entries are applied meanwhile, until two more flush points wait. At 30,000 handoffs a second that is about 3 s, so a table of several million rows can still pause writes at that rate. That was not run.
- The filter of the delta takes a few bytes for each opening.
