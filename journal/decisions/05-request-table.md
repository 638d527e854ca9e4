# Request table

## Problem

Exactly-once needs the 1,024 highest outcomes of each client, equal on all replicas and across restarts. The leader
looks up every request, and nearly every lookup finds nothing. Client IDs are unbounded; memory is not.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Cost |
|---|---|
| One row per request | A put and a delete per handoff, which doubles the rows of a delta, and an absent-key lookup (9-11 µs) per request |
| One row per client, rewritten at each flush | 4,000 x 1,024 x 15 B = 61 MB per flush, against 12 MB for a whole delta |
| One page per changed client and flush; active clients in memory | Each outcome is written once, in about 15 B; at most 4,000 puts and about as many deletes per flush |

## Decisions

- An outcome is 32 pointer-free bytes in a sorted window with 128 spare slots. An append is O(1); a full window
  moves once per 128 appends.
- The activity counter is the most recent client's counter plus one, so no table-wide counter has to be stored.
- A dropped decision still counts as activity. Its page may then be empty, and the client's next flush deletes it.
- Limits are enforced after a batch, so the rows of inactive clients can be read before the write lock is taken.
- At most 256 idle clients shrink per batch. Otherwise the first batch after a day's outage would shrink up to
  200,000 under the write lock. The bound follows the log, so replicas agree.
- Pages are encoded and sorted by the flush goroutine; the apply goroutine only collects them.

## Measured

`BenchmarkHandoff` in `internal/store`, on a heavily loaded shared machine, so rough: the table is 10% of apply
time. Opening a store with 4,000 clients of 1,024 outcomes took 314-803 ms in six runs.
