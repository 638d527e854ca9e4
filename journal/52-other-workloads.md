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

