# The default memory budget

**Problem.** The default `memory_budget` of 2 GiB left the store 128 MiB. A store of 1.2 billion keys needs 7 GB of filters and indexes and 15 GB of fingerprints ([196](196-the-lookup-path.md)).
With the default, most of its lookups read the disk dozens of times, and nothing but the sizing table said so.

| Option | Verdict |
|---|---|
| A fixed share of the machine, such as three quarters | A small node would get that heap limit too, and 40 nodes on one host would each assume all of it |
| The caches in mappings outside the Go heap | Lookups hold them without a reference count, so they could be unmapped only by finalizers. A delta's filter is too small for a huge page |
| Smaller fingerprints | A tag of 48 bits would save an eighth, and raise the chance that a wrong value passes a condition 65,536 times |
| **The budget starts at 2 GiB, and grows by what the store needs** | Chosen, as `"auto"` |

The engine reports its need whenever its tables change. The process grants it in steps of 64 MiB, up to three quarters of the machine or its cgroup, and only while an eighth of the machine stays available.
The share of the clients does not grow. A grant is never taken back: freed memory returns to the system late, so a budget that followed the available memory would fall too far, and each dropped table must be read again.

**The collector.** `GOGC` never fell below 60, so beside 22 GB of cache the heap always grew to its limit, where the runtime returns pages in every cycle. Above a limit of 2 GiB, the distance to the limit and the least growth between two cycles now
stay those of 2 GiB. That is a `GOGC` of 5 at 24 GiB. The cache has no pointers, so a cycle costs what it does in a small node.

**Huge pages.** The start of the heap is advised at each start, and each GiB of that costs an idle process 1 MB. A node whose budget has grown therefore advises each new filter's part of the heap instead.

**Check.** One node with 40 million keys raised its heap limit from 2.08 to 2.44 GB while its filters and fingerprints grew to 370 MB, and every filter stayed in memory. [270](270-five-nodes-at-full-size.md) has the runs at full size.

**Not solved.** Fingerprints have a secret key and are not stored, so a restart reads the tables again, which takes 13 to 20 minutes at full size. Until then a condition costs a read.
A faster read would take more than a core from the commits. The next thing to try is a file of fingerprints beside each table, under a key of the node and authenticated with the table's root.
It would add 26 bytes per handoff, and load in about two minutes. The key would then be on the disk, so a reader of that disk could craft a value that passes a condition.
