# 52. Workloads other than the handoff

## The problem

Almost only the handoff had been tuned. `experiments/workloads` runs other shapes through the Go client, HTTP and the command line, at sizes
10 or 100 times apart, each scenario on a new `ledgerkv dev`. The five nodes and the clients shared one 8 vCPU virtual machine and its disk.
It is noisy: the same sequential put took 1.7 ms in one minute and 5 ms in another. Only figures that alternate old and new compare.
The program checks errors and item counts, and not values; the tests of each change check those.

## Changes

Old and new alternated, three times each.

| Measure | Old | New |
|---|---|---|
| Queue: scan for the head and delete it, p50 in ms, with no earlier deletes | 2.6; 3.6; 2.8 | 2.6; 2.5; 3.3 |
| After 10,000 deletes | 5.8; 8.4; 5.7 | 2.5; 2.2; 2.4 |
| After 40,000 | 13; 18; 13 | 1.9; 2.4; 2.8 |
| After 100,000 | 28; 39; 27 | 3.1; 2.2; 2.8 |
| `ScanAll` of 200,000 keys, s | 2.2; 3.6; 3.1 | 0.58; 0.59; 0.58 |
| `IterateHistory` of 200,000 writes, s; both this client change and the next row | 2.5; 4.6; 2.8 | 1.1; 1.2; 1.3 |
| HTTP history page of 10,000 items, p50 in ms | 28; 26; 27 | 15; 22; 16 |

### A queue was quadratic

A delete stays in a memtable, and then in Pebble's L0 until 24 deltas have accumulated. Every scan stepped over all of them before its first key.
**Wrong guess:** that a million deletes would be the worst case. They cause a compaction, after which even the old scan took 4 to 10 ms. Fewer
deletes stay for as long as the cluster writes little else.

| Option | Verdict |
|---|---|
| Compact when a scan skips many rows | Not built. It does not reach the memtable's 50,000 versions, and it lets a reader cause disk writes beside the WAL |
| Keep empty ranges current in `ApplyEntry` | Not built. It adds a search to every write |
| Record the empty range in the memtable, with its write count; the next scan checks the writes since | Kept. Applying is unchanged, and the range is dropped with a memtable that a catch-up replaces |

Only the range from a scan's start to its first key is recorded. The first scan on each node still pays in full, about 1 s for a million deletes.
So does every scan whose deleted keys follow a live one, and one whose range was last used before the previous flush.

### Paging

`ScanAll` and `IterateHistory` used the node's default of 100 items, each page with a ReadIndex round. Pages now grow fourfold to about 1 MiB. A fixed
limit of 10,000 was rejected: it penalizes a caller that stops early, and a page of 16 MiB can outlast `AttemptTimeout` on a slow link.
On the node, each history item started a timer for its read slot and read its block's index entries again. These two were measured only together.

### Input far beyond the limits

Nodes refused all of it within 68 MiB of memory. The Go client encoded it first: 6.4 s for a `Put` of 1,000 MiB, 18 s in a stream, and 29 s for a `Get`
of such a key, in single runs. It now refuses above 32 MiB. The exact limits stay with the nodes, so that `txn` still prints one result per line.
With the change, each took under 0.01 s.

### Binary values in `ledgerkv scan`

It escaped each value, with an allocation per character, only to learn that it needs quotes. For 30 random values of 1 MiB it took 3.1, 2.9 and 3.7 s, and
now takes 1.3, 1.4 and 1.4 s for the same output. The remainder is mostly `strconv.QuoteToGraphic`, by reading and not by profile.

## Every other figure

Single runs before and after the changes. Latencies are p50 in ms; memory is the highest resident size of a node. No load caused an election.
Unless a change above applies, a difference between the columns is the machine's noise.

| Shape | Before | After | Memory after, MiB |
|---|---|---|---|
| Sequential put; get; HTTP get | 1.7; 0.5; 0.7 | 1.8; 0.9; 1.0 | 47 |
| After 8 s idle, the slower of two: get; put | 1; 5 | 2; 6 | 47 |
| 1,000 writers on an idle cluster, 10,000 puts: rate; p99 | 18,425/s; 226 | 15,935/s; 241 | 80 |
| Put, then its receipt | 498 | 496 | 48 |
| CLI `--help`; `get`; `put`; `status` | 17; 21; 22; 22 | 16; 18; 22; 22 | |
| 1 KiB, 256 callers: puts; gets per second | 15,328; 31,754 | 19,833; 35,420 | 289 |
| 64 KiB, one caller: put; get | 5.0; 1.9 | 4.0; 2.1 | 314 |
| 64 KiB, 256 callers: puts; gets per second | 670; 2,734 | 862; 2,679 | 865 |
| 1 MiB, one caller: put; get | 20; 11 | 18; 11 | 864 |
| 1 MiB, 16 callers: puts; gets per second | 53; 275 | 57; 324 | 958 |
| 1 MiB, 256 callers: puts per second; their p99; gets per second | 36; 15,914; 675 | 35; 16,772; 528 | 2,120 |
| 256 scans of 16 MiB by 128 callers on one node: answers 429 | 210 | 203 | 2,275 |
| CLI `scan --json` of 600 MiB, s | 11.9 | 11.6 | |
| 10; 100; 1,000 conditions and writes, one caller | 5.0; 6.7; 9.3 | 2.4; 3.1; 6.9 | 106 |
| The same with 64 callers, per second | 8,955; 3,521; 460 | 8,304; 2,798; 325 | 500 |
| 1,000 of them, 1,000 callers, per second | 293 | 221 | 1,808 |
| Keys of 100; 1,024 bytes with a common prefix, puts per second | 28,035; 18,349 | 24,845; 18,984 | 580 |
| The same, gets per second | 46,735; 32,274 | 41,501; 31,688 | 667 |
| `ScanAll` of 150,000 of each, s | 2.6; 6.0 | 0.7; 2.2 | 668 |
| Scan of 10 keys among 10,000; 1,000,000, directly after loading | 2.8; 1.8 (p99 19) | 1.0; 15 (p99 24) | 624 |
| The same beside a stream of writes | 5.3; 3.1 | 1.8; 2.0 | 509 |
| 1,000,000 keys: `ScanAll`; CLI `scan`; with `--json`, s | 30; 7.1; 8.1 | 3.7; 5.5; 7.9 | 653 |
| Scan directly after deleting 10,000; 1,000,000 keys | 5.6; 291 | 0.6; 0.8 (first 404) | 576 |
| Key with 10,000; 1,000,000 writes: history page at a random ID | 2.2; 2.7 | 2.1; 1.8 | 152 |
| `as_of` | 0.25; 0.45 | 0.22; 0.30 | |
| Receipt | 0.4; 2.7 | 0.5; 2.4 | |
| Transaction status | 0.12; 0.26 | 0.12; 0.11 | |
| CLI `history`, s | 0.12; 14.3 | 0.12; 9.5 | |
| CLI `watch` from the start, s | 0.12; 9.8 | 0.12; 9.5 | |
| The same under a prefix with one write, s | 0.02; 0.63 | 0.02; 0.73 | |
| `audit export`, s | 0.04; 1.1 | 0.04; 0.8 | |
| `audit verify`, s | 0.03; 0.4 | 0.04; 0.4 | |
| History before the first write of a key that then has half as many writes | 5.9; 818 | 5.4; 727 | 166 |
| A new `client_id` for each of 4 × 150,000 requests: first; last rate | 25,727; 28,207 | 27,518; 23,897 | 267, 400, 489, 533 |
| A new `Client` for each request, 16 callers, per second | 3,378 | 2,661 | |
| `Update` of one key by 1; 10; 100; 1,000 callers, per second | 162; 228; 246; 168 | 308; 422; 310; 171 | 114 |
| Their p99 | 11; 580; 2,415; 7,681 | 6; 370; 1,956; 7,827 | |
| 500 records of 1 MiB: `as_of`; receipt | 5; 78 | 9; 99 | 473 |
| 100 of them: CLI `watch --json`; `scan`; `scan --json`, s | 1.1; 14.2; 2.6 | 1.0; 5.9; 2.2 | 522 |
| 500 `exists` conditions on them, 16 callers | 1,611 | 1,660 | 1,369 |
| Deleting them in one transaction, s | 0.5 | 0.8 | 1,348 |
| All five nodes ready after SIGKILL, over all scenarios, s | 0.2-1.5 | 0.2-1.5 | 280 at most |

## Gaps that remain

| Gap | Cause | Why it stays |
|---|---|---|
| 256 writers of 1 MiB get 60% of the rate of 16, and a node reaches its `memory_budget` | The machine was saturated: 650 MB/s of disk writes, and a third of its CPU zeroing pages. Hedges and resends probably add copies; not isolated | The fix would be in the commit path |
| An `exists` condition reads the whole value | Prefetch uses `GetEntry` | The same |
| `Update` of one key has a tail of seconds | It is optimistic, with backoff and no queue | A lock per key in the client would deadlock a nested `Update`, and not help across clients |
| A small scan takes up to 25 ms after a bulk load | By reading: it filters the memtable's unindexed writes, and indexes only 1,024 more each time | It ends by itself, and is bounded by the memtable |
| A receipt among 1 MiB records takes 0.1 s | It hashes the records of up to two blocks | The chunk format has one hash per block |
| A receipt directly after its write waits up to 0.5 s | The checkpoint interval | By design |
| CLI `watch` prints 105,000 events a second | Reflective JSON decoding and one write per event; not profiled | That is 3.5 times the main job's rate |
| Each command takes 16 ms to start | The initializers of the server's libraries, none above 0.6 ms | There is one binary |

Not timed: TLS, archived chunks, and these shapes under faults.
