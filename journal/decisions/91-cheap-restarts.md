# Cheap restarts

## Problem

Release 0.1.0 restarted in up to 4 s after bulk writes, and the target is 1 s at any size. With a leader kill every 3 s, each node also
restarts every 15 s, so whatever a restart reads or forgets is steady load.

Every run below was on a shared host at a load average of up to 80. The times show causes, and are not timings for the docs.

## One node, killed, with an empty page cache

`go run ./experiments/restart -binary BINARY -restarts 4 bulk large clients wide outcomes`. Milliseconds from the start to the first
commit, as the range of four restarts at different distances from a flush point. The builds did not alternate.

| Workload | Before | First changes | Final |
|---|---|---|---|
| 500 keys of 128 bytes per transaction | 1,198-1,686 | 683-1,011 | 312-470 |
| 1,000 keys of one byte per transaction | 1,495-3,097 | 184-307 | 210-288 |
| Values of 1 MiB | 576-1,000 | 494-1,231 | 509-915 |
| 250,000 clients | 802-1,135 | 603-796 | 532-732 |
| 4,000 clients with 1,024 outcomes each | 803-927 | 529-623 | 310-388 |

The changes were not timed alone. The last column adds the limit of 200,000 writes in place of 262,144, the prefetch of replayed frames,
and other work of the same hour on the chunk store and the engine.

| Cause | Change |
|---|---|
| 64 MiB of small writes is millions of writes | A flush point after 200,000 writes. A cost per write in bytes was rejected: it would split the flushes of JSON handoffs. Handoffs make 150,000 writes per snapshot |
| The ledger, the store and the WAL opened in turn, on one processor | They open concurrently, and the load is sampled meanwhile |
| The WAL was read whole: up to 2 GiB while a peer is down, and eight spares | A summary beside each retained segment. Only the first spare is scanned. The manifest could not hold the summaries, because 0.1.0 must read it |
| The open chunk was hashed again | Its block hashes are saved at each sync. The scrub now reads the open chunk instead |
| The request table loaded in one goroutine | Eight key ranges at a time |
| Every table's top index was decoded | It loads at its first use. 2,048 sparse tables of 210 GB in all opened in 33 ms from an empty page cache; the old code was not timed |
| With 50,000 chunks of 1 KiB, a restart took 1,333 to 1,945 ms, of which opening the ledger took 148 to 316. The replay opens each chunk that it passes | A flush point after 1,024 chunks: 210 and 284 ms. The restart directly after the load still took 1,423 ms, probably to sync and seal its unfinished chunks; that was not profiled |

**Deleted request pages grew with the state.** Each flush writes and deletes one page per client, and a delete lives until it reaches the
bottom run. By my estimate a start at 200 GB would have passed 30 million dead rows. No small test could show it; I found it by reading.
The first tier now merges that key range directly into the bottom run, which rewrites about 70 MB per 32 flushes.

Rejected: leaving outcomes on disk until a retry needs them. It would save those 70 MB of reads per start, and 130 MB of memory. But
expiry needs every request number, so the pages would need a new format, and so would the state hash.

## Leader kills

`bench --local --profile production --fault leader-kill --keys 2000000 --start loaded --cache-fraction 0`, one run each. Both were invalid, because the generator lagged.

| Build | Restarts | Until current: median, ms | Worst | WAL bytes read per handoff and replica |
|---|---|---|---|---|
| Before, 12 s | 3 | 950 | 1,780 | 415 |
| After, 21 s | 6 | 790 | 1,410 | 225 |

Opening took 135 to 206 ms of that. The rest is the replay and the second of log that the node missed. The leader paces that by its
commit latency, and at the 10 ms of these runs it gains only 26 MB/s. I left that pacing alone, since it protects commits.

## Work that never ended

Reading each background task with a process lifetime of 15 s in mind found four that could not finish.

| Task | Unit that a restart lost | Now |
|---|---|---|
| Scrub of the chunks | A chunk: 16 s at half of the scrub's rate | It resumes at a block. The chunk's index stands in for the blocks that were compared with it |
| Digest of the store | The whole pass | It reads a checkpoint of hard links, and saves the state of both SHA-256 levels. Resuming only between segments was not enough: the request table alone takes 17 s |
| Archived snapshot | The upload, and every voter's hash. Each attempt also started new hashes | Both keep links and a position |
| Deletion index | A scan of 256 MiB, about 10 s | Scans double from 32 MiB after a start |

Compactions needed nothing: a step is small, and the forgotten credit returns as pressure.

## What failed

- The resumed scrub ran unpaced over small chunks. Its throttle skipped a read that returned bytes together with the end of the file. An existing test found it.
- Turning off the kernel's readahead for the WAL left one disk read per entry for a lagging follower. Reads now prefetch 256 KiB. Found by reading.
- Two of 1,000 membership seeds failed: a leader found damage in a segment that its start had skipped. Reopening would have ended its log there, although the
  store held those entries. It now trims the log through that segment, and both seeds pass.

## Limits

- Filters load after the start. With 1.2 billion keys and a warm cache, an idle node was ready after 0.25 s, and had all 2.6 GB of them after 3.1 s. A node that leads within those seconds reads every run for each key.
- Only the page cache was emptied. Directory entries and the host's cache stayed.
