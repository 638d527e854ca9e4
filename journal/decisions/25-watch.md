# Watch

## Problem

1,000 watchers at 30,000 tx/s, with no gap or duplicate across nodes, no effect of a slow watcher on commits, bounded memory, and
no cost without watchers. The ledger grows by about 12 MB/s.

Times are from a shared 32 vCPU machine with a load average of 30 to 140. They show proportions, and are not results.

## Where events come from

| Option | Judgement |
|---|---|
| The apply stage pushes to watchers | Puts matching and locks beside the commit path, and needs a second mechanism for catching up, with a handover between the two |
| Each watcher reads the chunks | 1,000 x 12 MB/s of decoding |
| Shared readers of the chunks, and a position per watcher (chosen) | No change to the replica. Live and lagging watchers differ only in which reader reaches them |

A batch is delivered to every watcher whose position is inside it, and the position advances under the same lock. There is thus no
state to hand over. A watcher with a full queue is skipped, which makes it a lagging one.

The live reader sleeps in a session read for the next version. While such a read is held, the loop wakes every 10 ms to check its
deadline, so an idle node with a watcher is not quite idle.

## Watchers that reconnect together

When a node dies, its 200 watchers resume elsewhere, each up to a progress interval behind. The first design gave each its own
scan, with bounded concurrency. It was rejected by calculation: 200 scans must cover 2.4 GB/s just to keep their distance.

Sharing a batch among the watchers inside it is not enough either, because round-robin service keeps their distances. So a watcher
spends its turn on the lowest position within 500,000 versions behind it. With 100 watchers spread over the first half of 100,000
records:

| Scheduling | Records read |
|---|---|
| Round-robin with shared batches | 7,524,900 |
| Turns go to the lowest nearby position | 99,999 |

The first version of that test passed under both schedules: its watchers were in ascending order and closer than a batch. It now
shuffles them and uses small batches.

Always serving the lowest position would let one replay from version 1 starve everyone. Watchers more than 500,000 versions behind
also have their own reader, because their chunks may be in the archive.

## Cost of a batch

The prefix index is a map per batch with one lookup per distinct prefix length. Building it visits every watcher, which advancing the
positions does anyway. `go test ./internal/watch -run '^$' -bench .`, 150 records (5 ms of full load) and 1,000 watchers on one node:

| Version | Per batch | Allocated |
|---|---|---|
| A new map, and an object per prefix | 0.85 to 1.47 ms | 411 KB in 3,381 objects |
| Each reader reuses its map and slices | 0.37 to 0.40 ms | 147 KB in 616 objects |

`bench --local --rate 5000 --terminals 500 --keys 2000 --duration 8s`, alternately without and with `--watchers 1000` (12,000 events/s):

| Run | Commit p99 without; with | Node CPU per transaction without; with | Event delay p50; p99 |
|---|---|---|---|
| 1 | 17.0; 17.3 ms | 988; 1,301 µs | 6.4; 17.0 ms |
| 2 | 12.9; 12.2 ms | 1,225; 1,291 µs | 5.6; 16.3 ms |
| 3 | 44.5; 27.0 ms | 702; 1,084 µs | 7.0; 24.7 ms |

The noise exceeds the effect on commits. The largest node's peak memory rose by 16 to 29 MiB.

Every watcher of the same prefix still costs its own socket writes: 1,000 watchers of every key would be 15 GB/s, which no node sends.

## Leaving a node

A timer alone would send progress events from a node that is cut off, and its watchers would wait there forever. Each round of
progress events therefore follows one linearizable read, shared by all watchers. If it fails, the node ends them with an error
event. A paused node sends nothing, and the client leaves after 3 s, which outlasts the interval plus that read's 2 s timeout.

When all watchers together reach the memory limit, those that read nothing during an interval are ended. Waiting for the 30 s write
timeout would let a few hundred stalled connections stop every other watcher for that long.

## Checks

`bench` and `chaos` keep an order-dependent digest of each watcher's events and recompute it from the ledger files.
`chaos --duration 30s --rate 1500 --terminals 100 --keys 5000`, seed 1210999078: 94 faults, 51 leader changes, 15 watchers,
278 reconnects, 131,889 events, no difference.
With `--tls --duration 40s --chunk-size 256KiB --snapshot-interval 2000`, seed 1496195968: 122 faults, 81 leader changes,
451 reconnects, 198,237 events, no difference.
