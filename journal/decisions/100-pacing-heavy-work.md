# Pacing heavy work by the latency of small commits

## Problem

Admission (journal/73) bounded the memory and the concurrency of heavy work, but not its rate. Four workers on each node, a leader whose loop was 75 to 88% busy
with bulk writes, or 5,000 watchers whose sockets each took 4 MiB gave terminals a p99 of 31 ms to 2.5 s.

All runs here were on a shared host, on 20 of its 32 cores, beside other jobs that used the same disk. Each figure is one turn of 2.4 to 8 s of
`bench --local --keys 100000 --warmup 2s --neighbour-turns`, which includes the time in which a rate rises. They show causes, and are not timings of the release.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Signal | The 95th percentile of small commits in each 50 ms, on the entry node and on the leader | Scheduling latency, as in CockroachDB, misses the loop, locks and the disk. WAL sync times (journal/81) miss everything else, but need no clients, so background reads keep them |
| Target | 5 ms, or half, above a learned baseline | A fixed target holds heavy work at its minimum for ever behind a slow disk or a long round trip |
| When both targets cannot be met | Terminals come first, and heavy work keeps a minimum | A guaranteed half leaves terminals near the first column below, where heavy work had 43 to 74% |
| Workers | A released worker stays unavailable until the rate has covered its turn | Changing their number has four steps. Threads of low priority would hold locks and delay the collector's pauses while they starve |
| Bulk writes | The leader paces them, in slices of 128 KiB per batch | An entry node without terminals has no signal, and five entry nodes would send their large writes at once |
| Watches | The readers are paced, and the live one serves one watcher of each prefix without limit | Paced senders would keep full queues, and be closed as stalled |

## Five nodes, 30,000 tx/s

The load alone left 7 to 9 cores idle, and had a p99 of 8 to 16 ms. The last columns also have the changes of journal/101 and 102, and the reactor.

| Neighbour | p99 before, ms | Rate before | Idle rate before | p99 paced, ms | Rate paced |
|---|---|---|---|---|---|
| `multi-gets`, items/s | 305 | 1,475,000 | 1,990,000 | 27 | 704,000 |
| `full-scans`, items/s | 31 | 3,792,000 | 6,740,000 | 19 | 4,024,000 |
| `hot-key-history`, items/s | 82 | 260,000 | 379,000 | 30; 15 in an earlier run | 120,000 |
| `receipts` a second | 102 | 6,273 | 6,993 | 13 | 6,856 |
| `ledger-downloads`, MiB/s | 106 | 1,281 | 2,327 | 29 | 1,090 |
| `stalled-watchers` | 2,458 | | | 20 | |
| `streams`, tx/s | 82 | 186,000 | 313,000 | 13 | 42,000 |
| `large-writes` a second | 172 | 58 | 137 | 17 | 23 |

Half of the idle rate does not fit there. A reader uses all 20 cores when idle, and the load leaves fewer than 10. At 58 large writes a second, the five nodes wrote 950 MB/s to their one disk.

## Recovery after late windows

A flush makes several windows late, and each cut the rates by up to 30%. They now return to 85% of their former value at 30% a window.
One run each, with three nodes at 18,000 tx/s, which have about as many cores each as five have on 32. The load alone had a p99 of 6.9 and 4.9 ms, so the host favoured the second.

| Neighbour | p99 without, ms | Rate without | p99 with, ms | Rate with |
|---|---|---|---|---|
| `streams` | 12.0 | 64,000 | 10.2 | 96,000 |
| `multi-gets` | 12.8 | 1,154,000 | 14.5 | 1,206,000 |
| `large-writes` | 17.0 | 39 | 15.5 | 54 |

## Three nodes, 18,000 tx/s, with that recovery

The load alone had a p99 of 6 to 7 ms. The targets are 15 ms and 50%.

| Neighbour | p99, ms | Share of the idle rate |
|---|---|---|
| `import` | 7.5 | 68% |
| `receipts` | 8.0 | 100% |
| `full-scans` | 12.5 | 62% |
| `hot-key-history` | 12.8 | 54% |
| `large-record-receipts` | 13.5 | 55% |
| `multi-gets` | 15.4 | 60% |
| `streams` | 12.3 | 45% |
| `large-writes` | 33.0 | 55% |
| `ledger-downloads` | 21.5 | 39% |
| `stalled-watchers=3000` | 108 | |

The generator lagged by up to 141 ms in the run with the watchers, probably while it connected them. They now connect over one second, and a download's page is no longer copied.
The only later run, with five nodes, lost 1.2 to 2.5 cores to the hypervisor and had a p99 of 18 ms alone. It gave 36 ms and 38% for downloads, 43 ms for 5,000 watchers, and 30 ms and 23% for streams.

## The minimum of the workers

In all runs above, workers were charged for elapsed time, with a minimum of half a worker. On the production profile the disk alone made commits late, and the waits of history
readers for it used up that minimum. The scan then read 20,000 to 44,000 of its 50,000 keys a second, and none for 18 s with Zipf keys.

Workers are now charged for processor time, with a minimum of one core. In one run with 2 million Zipf keys, the scan had its full rate and history had 192 of 200 pages a second.
The generator lagged in that run, and the commits had a p99 of 360 ms. The two changes were not measured separately, so half a core may suffice. With three nodes they gave:

| Neighbour | p99, ms | Share of the idle rate |
|---|---|---|
| `hot-key-history` | 14.9 | 67% |
| `multi-gets` | 16.3 | 52% |
| `full-scans` | 17.4 | 63% |
| `large-record-receipts` | 19.5 | 58% |
| `ledger-downloads` | 28.5 | 50% |
| `stalled-watchers=3000` | 17.3 | |

## Failures and wrong guesses

- The first build never charged bulk requests, and its rate metric looked right. Only the unchanged throughput showed it.
- The increase was first proportional to the unused latency alone. A model test showed a rate that stayed just above its minimum, where the baseline no longer rose. It is now at least 2% a window.
- A paced job was prefetched long before its turn, so the leader retained the batches of up to a second, and then evicted them in 12 to 18 ms.
  Bounding the eviction per round did not help, since the rounds followed one another. A prefetch now starts shortly before its job is due.
- A p99 of 44 to 49 ms beside `multi-gets` came with no such waits on the nodes. All 32 clients were checking their first answer at once in the generator. They now do so in turn.

## Open

- One transaction is one log entry, so small writes wait behind a large one. Beside four maximal transactions a second, the p99 was 35 to 48 ms.
- 4,000 clients that connect within 0.2 s and send a wide transaction each delay terminals by 0.3 s, and by 1.2 s with TLS. The generator lags by up to 0.2 s meanwhile.
- A worker is not charged for sending its response, and only the number of workers bounds their reads of the disk.
- The leader serves bulk requests in order of arrival, so principals are equal on each entry node, and not across the cluster.
