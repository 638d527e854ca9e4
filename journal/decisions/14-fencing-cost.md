# The cost of fencing

## Problem

A version, and everything derived from it, must not be applied after a rollback that came since its fence was read. A lock per
entry guarantees that, but it can cost throughput once batches are large (F3). The product's
sequencer has no lock: one goroutine owns the speculative layer and also performs rollbacks. That choice was made by reasoning.
This entry measures it.

## Method

`GOMAXPROCS=8 go run ./experiments/fencing`. All three strategies run the same code for each entry: allocate a version, write
two keys to the layer, hash both entries into the digest, encode the ledger frame and record its size.

- Two producers submit batches in a closed loop. The layer commits every 4,096 entries. Throughput includes entries that are rolled back later.
- Four readers each hash 8 KiB per key outside any lock, in place of a store read, and then look up eight keys in the layer.
  With a lock they wait for it. With the single owner they queue the lookup and continue, as prefetch does, up to 512 tasks.
- A rollback is requested 5 ms after the previous one. Its latency runs until no stale entry can be applied.
- The lock is a `sync.Mutex`. A `sync.RWMutex` was not tried.

Each cell is three runs of 0.5 s, with the strategies alternating. **The figures are rough**: the 32 vCPU AMD EPYC virtual
machine had a load average of 107 to 152 from other work. That inflates every goroutine wake-up, so it probably
overstates the cost of a contended lock, and the p99 of 2 to 5 ms that all strategies share is probably scheduling delay.

## Results

Thousands of entries per second: median (range).

| readers | rollbacks | batch | lock per entry | lock per batch | single owner |
|---|---|---|---|---|---|
| no | no | 1 | 662 (633-677) | 640 (598-708) | 709 (662-710) |
| no | no | 50 | 654 (642-655) | 841 (814-868) | 880 (824-1150) |
| no | no | 500 | 666 (653-693) | 975 (929-1325) | 860 (825-1223) |
| no | no | 5000 | 652 (577-741) | 953 (910-1162) | 909 (858-1196) |
| yes | no | 1 | 152 (137-160) | 150 (135-152) | 515 (383-568) |
| yes | no | 50 | 209 (193-246) | 565 (559-690) | 701 (700-1072) |
| yes | no | 500 | 202 (180-243) | 551 (548-612) | 685 (659-743) |
| yes | no | 5000 | 189 (170-193) | 766 (723-787) | 718 (670-770) |
| no | yes | 1 | 607 (587-720) | 651 (627-691) | 583 (562-625) |
| no | yes | 50 | 684 (587-770) | 789 (688-824) | 915 (843-1006) |
| no | yes | 500 | 589 (584-650) | 809 (768-891) | 831 (815-876) |
| no | yes | 5000 | 619 (617-771) | 926 (769-927) | 875 (835-1124) |
| yes | yes | 1 | 138 (136-215) | 149 (133-216) | 437 (381-558) |
| yes | yes | 50 | 203 (185-254) | 551 (550-612) | 656 (637-729) |
| yes | yes | 500 | 201 (186-227) | 710 (617-792) | 780 (721-890) |
| yes | yes | 5000 | 202 (180-237) | 860 (743-899) | 765 (616-862) |

Rollback latency in µs: p50 / p99.

| readers | rollbacks | batch | lock per entry | lock per batch | single owner |
|---|---|---|---|---|---|
| no | yes | 1 | 369 / 5142 | 295 / 4182 | 174 / 2510 |
| no | yes | 50 | 509 / 4761 | 872 / 5272 | 147 / 2103 |
| no | yes | 500 | 587 / 4986 | 1356 / 5573 | 577 / 3319 |
| no | yes | 5000 | 590 / 5315 | 6149 / 18914 | 2439 / 7980 |
| yes | yes | 1 | 81 / 3979 | 79 / 4142 | 151 / 4193 |
| yes | yes | 50 | 112 / 4296 | 958 / 8880 | 215 / 4671 |
| yes | yes | 500 | 86 / 4174 | 1574 / 7348 | 544 / 5103 |
| yes | yes | 5000 | 135 / 4187 | 7291 / 21554 | 3095 / 11660 |

Thousands of lookups per second: median (range).

| readers | rollbacks | batch | lock per entry | lock per batch | single owner |
|---|---|---|---|---|---|
| yes | no | 1 | 271 (263-281) | 251 (250-264) | 587 (585-617) |
| yes | no | 50 | 271 (225-276) | 55 (54-69) | 636 (619-675) |
| yes | no | 500 | 231 (211-255) | 34 (33-34) | 593 (579-628) |
| yes | no | 5000 | 244 (243-252) | 9 (8-14) | 517 (483-524) |

A second series, at a load average near 180, agreed on the large differences. With readers and rollbacks at batch 500 it gave
202, 575 and 639 thousand entries per second. Single cells moved by up to 41% between the series, so small differences mean nothing.

## Reading

- **F3 is real, and its main cause is sharing the lock with readers.** At batch 500 a lock per entry is 23-32% slower than the
  other two without readers, and reaches about a third of their rate with readers. Larger batches do not help it.
- **A lock per batch moves the cost to the readers.** Its throughput is close to the single owner's at 500 and 5,000, but lookups
  fall to 34,000 per second at 500 and 9,000 at 5,000. The main job needs 60,000: two keys for each of 30,000 handoffs.
- **Only a lock per entry interrupts a batch**, so only its rollback latency is independent of the batch size. The single
  owner finishes the current batch: about 0.5 ms at 500 and 2.4 to 3.1 ms at 5,000. A lock per batch takes more than
  twice that.
- Every strategy exceeds 30,000 entries per second by a factor of four or more. The choice decides headroom and tail latency.

The single owner stays, with batches of at most 500. A rollback follows an election, which takes tens of milliseconds, so
half a millisecond is acceptable; 5,000 would multiply that by five and gains no measurable throughput.

The experiment's owner runs a rollback before the next queued batch. The product's loop handles its events between rounds,
and one round can propose several batches, so its delay can exceed the table's.

## Correctness

Each strategy's test replays the committed frames under concurrent producers, readers and rollbacks, and compares versions, terms,
epochs, recorded sizes and the digest. With the fence reduced to the term alone, the test failed for all three strategies at
all four batch sizes.

## In the running cluster

`experiments/variants` builds the product with `lock-per-entry` or `lock-per-batch` and with batch limits of 1, 50, 500 and
5,000. The mutex is shared by evaluation, rollback and the 32 prefetch workers, which check their fence under it before each of
their three reads per handoff. They read the store outside it, which is the best case for a lock. Rollback still runs on the loop,
so its latency appears as part of the commit gap in a run with `--fault leader-term`.

An isolated 32 vCPU machine ran each build three times, alternately, for 2 s. Only pipelined streams fill large batches, so the load is
`--rate 0 --workload handoff-stream --pipeline 1024 --terminals 10 --keys 50000`. "Yes" adds
`--read-rate 10000 --read-terminals 2000 --fault leader-term --fault-interval 2s`; the prefetch workers read in both cases. Every run passed its checks.

Thousands of commits per second: median (range).

| readers and a rollback | batch | lock per entry | lock per batch | single owner |
|---|---|---|---|---|
| no | 1 | 61 (50-63) | 60 (53-63) | 59 (49-60) |
| no | 50 | 138 (135-144) | 137 (131-142) | 146 (123-150) |
| no | 500 | 178 (169-178) | 171 (157-174) | 188 (170-203) |
| no | 5000 | 170 (162-175) | 164 (162-170) | 194 (184-198) |
| yes | 1 | 60 (51-62) | 58 (54-59) | 59 (56-65) |
| yes | 50 | 132 (131-139) | 135 (129-144) | 145 (139-148) |
| yes | 500 | 165 (164-171) | 161 (154-172) | 183 (161-188) |
| yes | 5000 | 168 (163-169) | 162 (160-170) | 196 (175-199) |

Longest commit gap from the leader change on, in ms. It bounds the rollback latency, but at saturation it is mostly queueing: runs without
a fault had gaps of 53-117 ms at batch 1 and 18-47 ms otherwise.

| batch | lock per entry | lock per batch | single owner |
|---|---|---|---|
| 1 | 79 (60-105) | 71 (58-75) | 62 (52-91) |
| 50 | 29 (29-37) | 22 (20-29) | 44 (29-82) |
| 500 | 29 (22-31) | 19 (18-23) | 35 (30-37) |
| 5000 | 27 (24-29) | 23 (23-24) | 28 (25-32) |

- At batch 500 a lock per entry costs 5-10% of the median rate and a lock per batch 9-12%, but the ranges overlap. At 5,000 both cost 13-18%, and
  the ranges do not. The loss is far below the isolated one, presumably because the loop also does work outside the lock.
- The batch limit matters more than the fence: 1 gives a third of the rate of 500, and 5,000 gains 4-7% over 500.
- **Wrong guess:** that the single owner also has the shortest gap. A lock per batch does, by about 15 ms at batch 500. The likely cause is that
  it throttles prefetch, so fewer batches are queued for the successor to apply. That was not profiled.
