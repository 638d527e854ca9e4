# 330. Fingerprint files

## Problem

A node with 1.2 billion keys needed 13 to 20 minutes after each start to compute its 8 GiB of fingerprints from the rows, and read the device twice per handoff meanwhile ([270](270-five-nodes-at-full-size.md)).
With a fault every minute, no node ever had them. [262](262-the-default-memory-budget.md) had not stored them, because a reader of the disk could then craft a value that passes a condition.

## Options

| Option | Verdict |
|---|---|
| Read the rows faster | One minute would need over 2 GB/s and several cores, beside the commits |
| Fingerprint blocks inside the tables, as in release 0.2.0 | A delta's bytes are equal on all replicas, so the hash could have no secret key. That takes 17 bytes per row and two passes of SHA-256 ([196](196-the-lookup-path.md)) |
| One file of all sets, written at a shutdown or periodically | A kill writes nothing, and a periodic copy rewrites 8 GiB |
| A plain file per table, with a checksum | GMAC is linear: two stored hashes of known rows disclose its key |
| A file in `store/` | Release 0.2.0 would delete it, which is tidy. But `recover` copies that directory as a base, and a base's files go to peers |
| **An encrypted file per table, in its own directory** | Chosen |

The hash key and each file's key are derived from the node's signing key, whose holder can already act as that node. The file's key also covers the table's hash, which the `MANIFEST` binds.
So there is no state to keep consistent: a file either decrypts and describes exactly these rows, or it is deleted. No rename, directory sync or crash recovery is needed, and no failure of a file is damage.

The first loaded file also supplies the prefixes in demand. A restarted node has no clients at first, and the tables that it wrote in that time used to get no fingerprints.

## Measurements

One node held 60 million keys that `experiments/fullsize` had built offline, which is a twentieth of the full size. Its first process computed and saved 403 MB of fingerprints.
Commits c0ba7793 and c112c3c2 then started on it alternately, after a SIGKILL and with a warm page cache, while one client sent about 2,000 value conditions a second.
**The machine had a load average of 130 on 32 cores,** and the node had four processors, so the times are too long for both builds.

| From the start until 90% of the fingerprints are in memory | Before | With files |
|---|---|---|
| Seconds | 41.9, 37.1, 58.5 | 3.6, 4.6, 4.9 |
| CPU time of the process, s | 42.0, 39.1, 41.4 | 3.6, 4.2, 4.4 |
| Table bytes scanned, MB | 317, 312, 313 | 0 |

Twenty times that is 12 to 20 minutes before, as in 270, and 70 to 100 s with files. The rate limit alone would allow 32 s. **No restart with all 8 GiB in files was measured.**

Five nodes with 1.2 billion keys then ran commit 36ddd9f1 at 30,000 handoffs a second, on machines with much steal time and space for only 1.1 GiB of files. After one kill, 1,091 MiB of fingerprints were in memory at 19 s.
After another, 1,136 MiB were at 29 s. The load began after the filters, and reached 45 to 120 MiB/s. At those rates 8 GiB would take 70 to 180 s, so the aim of one minute is probably missed on such machines.

The files cost 172 written bytes per handoff and replica in one run with very frequent flushes, which was 7% of its deltas and compactions. At that share the full-size profile would write about 75 bytes more, or 3%.
The benchmark now counts them. Their effect on the calm p99 was not measured.

## Filters

A start loaded its 3.5 GB of filters with up to 16 workers on eight processors, beside the replay, and reported itself ready as soon as the replay had ended. Its terminals then returned to a node on which a lookup reads every run that lacks its filter.
The load now uses at most half of the processors, and the node is not ready while more than 64 MiB remain. It still answers what it receives. Neither change was timed by itself.
In the run of five nodes, two killed nodes were ready after 6.8 and 5.9 s, against 3.8 to 4.6 s when readiness ignored the filters. In a cold start of all five, four took 6.4 to 11 s.
The fifth had 57% of steal time and received requests before it was ready; it needed 27 s for its filters and 49 s to be ready. Fewer workers may have lengthened that, since lookups without filters compete with them.
Starting the load only after the replay was rejected: after a restart of all nodes, the first leader would then start with no filter at all. A node can still be elected while it loads.

## What it does not cover

- A rebuilt, restored or upgraded node has no files, and computes its sets from the rows once. So does a store that `experiments/fullsize` builds offline.
- The files take at most a quarter of the free space. That is no limit with the [recommended disk](../../docs/operations/cluster.md#sizing). On the 32 GiB disks of 270, whose padded rows are smaller than their fingerprints, only a part would be saved.
- A set that is damaged in memory between its computation and its file now outlasts a restart, as a damaged row would. The scrub does not compare the files with the rows.
