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

The first run of the case, on a busy host, grew by 94 MiB, and its longest write took 0.8 s.

## What is still linear

- The command waits for the sort, and the runs take about 100 bytes of disk for each row until the flush ends.
- The flush of the record takes time in proportion to the rows. Entries are applied meanwhile, until two more flush points wait. At 30,000 handoffs a second that is about 3 s, so a far larger table can still pause writes. That was not run.
- The filter of the delta takes a few bytes for each opening.
