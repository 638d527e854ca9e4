# One admission controller

## Problem

0.1.0 had separate limits on bodies, held requests, held reads, chunk reads and connections. None counted operations, open readers or stalled
transfers, so valid requests exhausted memory, descriptors or processors.

## Design

Each resource is a weighted semaphore with two levels of self-clocked fair queueing: principals, and then their connections. docs/internals/admission.md has the limits.
Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| A request that does not fit | It waits, and gets 429 after three quarters of its timeout | An immediate 429 starves the largest request. Admission at the deadline turns a refusal into an unknown outcome |
| Holders that all need more memory | One at a time may overdraw | Waiting for the pool deadlocks. Reserving the maximum first takes 100 MB per scan |
| A value of unknown size | Read it; if it does not fit, drop it, wait and read again | Waiting while holding it evades the limit |
| A client that stops reading | It is closed after 0.5 s, but only while others wait for memory | A shorter transfer timeout would also end slow clients on an idle node |
| Open chunk readers | A reader keeps its files only while it has a worker, and yields after 2 ms | One slot per block, as in 0.1.0, leaves every waiting reader's file open |

The number of workers is fixed at half of the processors. It does not distinguish a worker that computes from one that waits for the disk, so it may
limit history reads on a cold disk. That was not measured.

## Runs

`ledgerkv bench --local --keys 100000 --warmup 2s --duration 10s --seed 1 --neighbour NAME`, single runs with the default budget of 2,048 MiB.
Other jobs kept the 32-core machine at a load average of 45 to 210, and neither build sustained 30,000 tx/s even without a neighbour. Latencies
and rates therefore mean nothing, and elections can have been caused by the host. The runs were not alternated or repeated.

| Neighbour | Offered tx/s | Elections, 0.1.0 | Elections, now | Peak MiB, 0.1.0 | Peak MiB, now |
|---|---|---|---|---|---|
| `condition-stream`; now together with `wide-conditions` | 30,000 | 5 | 0 | 1,624 | 621 |
| `condition-stream` | 3,000 | 2 | 0 | 2,043 | 590 |
| `wide-transactions` | 30,000 | 1 | 0 | 1,568 | 860 |
| `large-record-history` | 30,000 | 0 | 0 | 1,994 | 696 |
| `large-record-history=10000`, for 6 s | 30,000 | 4 | 0 | 3,065 | 853 |
| `stalled-scans` with `maximal-transactions` | 30,000 | 1 | 0 | 2,068 | 840 |

The runs at 3,000 tx/s had 400 terminals and 10,000 keys.

- At 3,000 tx/s, 0.1.0 answered no condition stream, and this build 91. Afterwards the five nodes used 0.21 cores, and 0.37 after 10,000 history readers had left.
  After `wide-transactions` they used 0.3 to 4.9, presumably for flushes and compactions.
- Beside the stalled scans, 0.1.0 committed 4 maximal transactions and refused 31. This build committed 66 and refused none.
- `history=2028` on one node with `--open-files 4096 --chunk-size 64KiB` made 0.1.0 answer 500 with "too many open files", at which the benchmark stops, so its exit was not seen.
  This build had no failure, nor with 10,500 readers and 20,000 files. With the default chunk size and 2,020 readers, 0.1.0 did not fail.
- `wide-transactions` with `maximal-transactions` had two elections in one of four runs, in which the generator also stalled for 330 ms. The cause is not known.
  Bulk writes were then made to wait for lagging flushes, and the two later runs had no election. In the one of them at 30,000 tx/s, the maximal transaction got 429,
  because the earlier bulk requests of the same principal took its whole timeout.

## Wrong guesses

- Closing a waiting reader was meant to free its memory. The node still reached 1,985 MiB, because each reader's decoded record referred to the 4 MB buffer.
  Without that reference the same run took 489 MiB.
- With fair turns, 2,000 readers all progressed and none finished: no page was answered. A history read now returns the items that it has.
- Fairness by bytes between connections made a maximal transaction wait for eight rounds of 1,000-write ones, beyond its timeout. Heavy requests of one
  principal are now served in order of arrival.
- 512 MiB was meant to be the minimum budget. Large writes, scans and wide transactions together reached 531 MiB. With a budget of 768 MiB, of which the Go heap
  leaves 128, they reached 707. That was at 3,000 tx/s on three nodes.

## Open

Refused clients that retry at once cost processor time that nothing admits: 10,500 readers caused 59,100 refusals in 5 s. TLS handshakes, `/metrics` and
the readers of watches keep limits of their own or none.
