# 110. Batching without timers

Journal 108 has the conditions, all on a shared host. A timer of under a millisecond costs as much as two wake-ups, so all batching is clocked by events that occur anyway.

## Each change

Rows within a group ran back to back, once each. Differences below 15 µs or 0.4 ms are noise.

| Group | Build | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | The reactor alone | 333 | 3.1 | 12.7 |
| 1 | A batch waits 1 ms for its predecessor, and forwards are 0.4 ms apart | 296 | 2.9 | 11.1 |
| 2 | Before | 358 | 2.6 | 10.4 |
| 2 | Client sockets are polled 0.25 ms apart, in place of the spacing of forwards | 296 | 2.9 | 9.9 |
| 2 | The same with fasthttp's `ReduceMemoryUsage`; not kept | 299 | 2.8 | 10.6 |
| 2 | The same, and a batch waits 0.6 ms | 309 | 2.6 | 9.5 |
| 3 | Before | 352 | 2.8 | 10.5 |
| 3 | Clients are polled directly after the answers; timerfd; one write per batch; cheaper apply | 241 | 3.7 | 12.5 |
| 3 | The same with 2 ms for a batch, and later extra workers | 233 | 3.7 | 8.9 |
| 4 | Before | 371 | 2.6 | 17.9 |
| 4 | Clients are polled at any wake-up after 0.8 ms; 1 ms for a batch | 223 | 2.5 | 5.8 |
| 4 | After 0.5 ms; 2 ms for a batch | 209 | 2.1 | 6.3 |
| 5 | Before, on a much busier host | 347 | 6.2 | 31.1 |
| 5 | The product: after 0.6 ms; 2 ms for a batch (two runs) | 288, 280 | 6.2, 4.9 | 19.5, 13.8 |
| 6 | Before, on a busy host | 352 | 4.1 | 16.4 |
| 6 | The product | 269 | 3.4 | 8.5 |

**Wrong guess:** that the answers should clock the next poll. The forward then leaves at about the time of the acknowledgement, and probably misses the batch that this releases.

A batch now waits for up to 2 ms where three could be in flight before. By arithmetic that adds about 0.5 ms to a busy cluster whose nodes are 2 ms apart.

| Change | Own gain |
|---|---|
| All followers share the bytes of a batch, and a follower does not copy them | 16.7 to 12.5 KB allocated per handoff, together with concurrent changes to the store |
| The memtable's own hash table, and direct links in the request table | Apply: 1.95 and 1.84 to 1.44 and 1.46 µs per handoff and replica (`BenchmarkHandoff/uniform/follower`) |
| Sorting by digits | Flush: 4.47 and 4.41 to 3.82 and 3.81 µs, in the same runs |

A first pair of those runs, on a busier host, gave 4.9 against 3.0 µs and 11.6 against 8.5 µs.

## Two cores per node

`--node-cores 2`; the target of a p99 of 15 ms is missed.

| Build | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| Group 2 with 2 processors | 204 | 6.0 | 127 |
| Group 2 with 8 processors | 209 | 4.1 | 110 |
| Group 3 with 6 processors and 1 ms for a batch | 212 | 7.1 | 69 |
| Group 3 with 6 processors and 2 ms | 188 | 3.6 | 32 |
| Group 3 with 4 processors and 2 ms | 178 | 3.9 | 32 |
| The product, on the much busier host (two runs) | 216, 221 | 9.9, 17.4 | 54, 94 |

The leader needs over 1.6 of its two cores. A collection then marks for 30 to 70 ms, with pauses of up to 8 ms, and comes about once a second. The last run also had two elections.
A busy node has six processors at least, but their gain over two is within the noise of these runs. The next step would be to move the leader's own terminals, which are a quarter of its time, to followers.

## Reads, saturation and streams

All without TLS.

| Load | Before | After |
|---|---|---|
| Closed loop, tx/s | 106,800; 102,400 | 97,600; 97,300 |
| Streams, tx/s | 142,700 | 114,700 with the reactor; 153,200, 164,300 and 131,400 with larger bulk tasks |
| `--read-rate 50000`: CPU per handoff, µs | 374; 364 | 346; 337 |
| The same: read p50, ms | 14.5; 12.7 | 11.5; 3.5 |
| The same: read p99, ms | 120; 126 | 116; 17 |

With reads, the earlier build overloaded the 20 vCPUs, which gave it large batches. Its CPU time is therefore not comparable with the 544 µs of journal 33.

In the closed loop, the nodes and the generator used 16 of the 20 vCPUs, and 14 processors or earlier extra workers changed nothing. So these runs show no gain, and perhaps a loss of 5 to 9%.
The leader's loop takes 6 µs per handoff, mostly in the maps of the speculative layer and of the job queue. That bounds both loads at about 170,000 tx/s here, far below their targets.

One group of a stream used to take all 16 tasks of bulk jobs, so the latency of one prefetch bounded all streams. The run of 131,400 had one stall of 250 ms, whose cause was not found.

A read on a follower still takes four hops between nodes and waits for the local apply, and now also for the next poll. Its target of a p99 of 3 ms is missed, and no other read protocol was built.
