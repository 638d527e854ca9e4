# 32. Block cache admission, and what limits throughput

Figures: `ledgerkv bench --local --rate 0` on an isolated 32 vCPU virtual machine with a shared host, 4 s per run. Every run passed its checks.

## The problem

Saturation was 118,500 tx/s at 151 µs, against targets of 120,000 and 130. Journal 17 blamed the disk, the store's lock and small prefetch tasks.

Time-averaged queue lengths on the leader located the wait. Of 4,000 outstanding requests, about 600 were evaluated or
uncommitted. The others waited for prefetch, in 400 tasks and 875 messages, while its workers used under two cores.
An execution trace showed them blocked for 11 of 32 worker-seconds, half of that in Pebble's block cache.

That cache has four shards. Almost every data block is read once, and each miss locks a shard exclusively, inserts and evicts.
Cache bookkeeping took 25% of prefetch CPU time, and reading the block 13%.

## Options

| Option | tx/s | CPU µs | Kept |
|---|---|---|---|
| Data on tmpfs (one run, against 128,000 on the disk) | 131,400 | 139 against 141 | The disk is not the limit |
| Forwarded messages grow with the backlog (one run, against 112,600) | 110,300 | 147 against 151 | Yes, see below |
| Every seek fills the cache | 117,900; 124,600; 133,100 | 144; 143; 136 | No |
| One seek in 16 fills the cache | 132,300; 143,600; 153,800 | 132; 126; 117 | Yes |
| The same with 6 prefetch workers instead of 32 | 138,000; 144,900; 151,800 | 129; 124; 118 | No: a cold disk needs the queue depth |

The last three rows alternated. Admission alone gains 12-16% in rate and 8-14% in CPU. The other seeks still use cached blocks,
and read missing ones into temporary buffers. Index blocks and popular rows enter the cache after about 16 reads. Other ratios, and
state larger than memory, were not measured.

Growing messages gained nothing measurable by itself, at saturation or at 100,000 tx/s (p99 19.3 against 18.7 ms). It empties the queue of
messages that wait for a prefetch task (5 against 875), and all later runs include it. It defers nothing while a node holds
fewer than 25 requests; at 30,000 tx/s the mean is about 15.

## Wrong guesses

- That the store's read lock needed replacing. With six workers there is no convoy on it, and the rate is the same. Lock-free reads were not built.
- That fewer bytes per transaction would raise the rate. On tmpfs it rose by 3%.
- That overload costs goodput. The earlier 78% compared single runs on a busy host. Beside a saturation run, it is above 90% (journal 19).

## What remains

At 145,000 tx/s the nodes and the generator occupy 24 of the 32 vCPUs.

Pipelined streams reach 202,000 tx/s, against a stretch target of 300,000. In a profile of that run the leader's loop was busy 80% of the time
(evaluation and proposal 59%, eviction 18%) and its Apply stage 76%. Each is one goroutine, so the roofline is about 250,000 tx/s. Reaching 300,000 needs both split,
and 1.7 GB/s from a disk that gives 1 GB/s. Neither was attempted.
