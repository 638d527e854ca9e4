# 550. Why the ten-minute run was invalid

## Problem

In ten minutes of `--profile full-size --real-disk leader`, release 0.3.0 exceeded the cache limit of two nodes in 4% and 6% of the samples, and scanned 41,817 of 50,000 keys a second.
Commit 135d891a, on a machine that was also compiling, exceeded it in 39% on the leader, 23% on the uploader and 1.6% on another follower. Its scan kept the rate.

## The caches

A sample of the cgroups every 250 ms found at most 4 MiB of dirty pages, and nothing unevictable. The leader's and the uploader's page cache sat at the benchmark's floor for minutes.
So the cause was undeclared memory. The store may declare 302 of the limit's 366 MiB, and a node fails once its other live memory exceeds about 545 MiB. Plain followers had about 500, and the uploader up to 645.

| Holder | Size | Change |
|---|---|---|
| The request table: 1,024 outcomes for each of 4,000 terminals, at 40 bytes with the slack | 156 MiB, reached after 136 s, so no short run showed it | The older outcomes of a client are packed in blocks of 64, as differences. A test measures at most 20 bytes |
| The snapshot of the scan: one or two memtables with their log entries | About 45 MB each, by a heap profile | After 10 s it keeps a copy of the visible writes, which is under half by calculation |
| The pages of an upload to the archive | Up to 91 MB | None here |

Outcomes of a fixed 16 bytes were rejected: refusals, far terms and sparse numbers would need a second representation. Applying an outcome to full windows took 170, 181 and 158 ns, against 157, 156 and 177 before
(`BenchmarkApplyToFullWindows`, alternating, on a busy machine). A retry of an old request now decodes up to 127 entries.

With both changes, 6 million keys and 40 s on an idle machine, the nodes had 204 to 342 MiB beside what they declared. By calculation, full windows and a wide first tier add about 110 MiB. **No ten-minute run was made here.**
A cluster that is overloaded for minutes still fails: with waits of 20 s, followers that took over uploads and had a compaction backlog reached 535 to 555 MiB.
With 6 million keys the default budget lets the store declare more than the limit leaves, so a run of 90 s was invalid for that reason alone, as far as its figures show. Long runs need 9 million keys or more.

## The scan

The client picks one node. On the real disk of node 1, as in the second run, the scan keeps its snapshot. A follower's emulated disk has 12.3 GiB, of which the node needs 6.7, and the state hash of the first archived snapshot about 2.
Every table is replaced within about 220 s, so a scan of 320 s retains 4.6 GB more, and the disk becomes low. That is an inference from the sizes in the second run: the first run's logs are gone.

A low disk ended the whole session. The next page indexed every record since `as_of`, in empty pages of 1 s, which matches the p99 of 1,004 ms. It could not spill that index while the disk was low, and the next release discarded it again.

| Option | Verdict |
|---|---|
| Larger emulated disks | They have the size that the documentation asks for |
| Free the tables behind the scan first | Chosen. By calculation the scan retains at most 3 GB instead of 4.6 |
| Always free them | A second reader of the same version, further back, would lose the snapshot without any need |
| Keep the index when the snapshot must go, and spill it until half of the low mark | Chosen. Each record is indexed once per scan |
| Write the rest of the scan to a file | It fits only a store of a few GB |
| End the state hash first | Continuous scans would then prevent every archived snapshot |

One node on a disk of 400 MB returned every row of a scan through three releases, without an error. A scan that does lose its snapshot still reads each changed value from the ledger, which takes several cores at this rate.

**Wrong guess:** that one cause, the index of a scan without its snapshot, explained both failures.
