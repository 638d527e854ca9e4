# 129. The leader's loop, and what limits the highest rates

## Problem

The loop took 6 µs per transaction, much of it in the maps of the speculative layer. Saturation and streams were both below release 0.1.0.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| The layer's tables take keys that the Prefetch stage has hashed, and a task's requests share their arrays | Loop time in `BenchmarkSequencer` on a shared host, µs | 2.64, 2.26 | 1.94, 1.97 |
| | Allocations per handoff there | 8 | 1 |
| Prefetch buffers, layer entries and the payload are reused | Bytes allocated per handoff there | 2,291 | 121 |
| The request table caches each client's highest number, and sizes its next page | Not timed alone. The cache miss had 2.3 µs per handoff in a profile | | |

The payload can be reused because Raft copies every proposal. `TestProposeDoesNotRetainItsPayload` fails if a later version stops doing so.

With the first change, single runs of 4 s on a quiet machine gave 150,400 tx/s at saturation and 216,600 in streams. Release 0.1.0 had 141,400 and 175,400 beside them.

## Stalls at flush points

Sweeps later began to start early, and shared the one 128 KiB writeback slot with the deltas. A flush then outlasted the next flush point, and streams stopped for up to 250 ms.
After such a late flush, deltas are now written back without pacing, for as long as a memtable fills in under 0.5 s. In one pair on a shared host, streams went from 147,900 to 155,600 tx/s,
and their p99 from 262 to 78 ms. The closed loop showed no gain there (103,400 and 96,600 tx/s). The fill time alone would be a wrong signal, since a replay after a restart also fills a memtable quickly.

## The limit is the disk, and then the leader

On the quiet machine, with `scripts/measure-cpu`:

| Load | On the disk, tx/s | On tmpfs, tx/s | Target |
|---|---|---|---|
| Closed loop of 4,000 terminals | 141,300; 138,300; 141,600 | 164,600 | About 200,000 |
| Streams | 213,200 | 283,300 | 330,000 |

The five replicas write 6.3 to 6.5 KB per transaction to their one disk. That is 1.3 GB/s in streams, which is its bandwidth. 330,000 tx/s would need 2.1 GB/s,
or one write of each record in place of three (journal 15). Removing the two entry hashes from the loop would save 0.7 of its remaining 4.5 µs on a shared host, and was not built for that reason.

**The generator is not the limit.** It takes 38 to 41 µs per transaction, which is 5.6 of its 13 processors. With 20 processors for it and for each node, the closed loop reached 139,100 tx/s.
Earlier extra workers, a longer turn for client tasks, and direct WAL writes gave 143,000, 133,000 and 128,000 against 129,000 tx/s in 2 s each, which is within the noise of those stalls.
