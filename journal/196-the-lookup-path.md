# 196. The lookup path

**Problem.** On the full-size profile, release 0.2.0 read the device 1.4 to 2 times per handoff, and lookups were the leader's largest cost. A miss was started with `RWF_NOWAIT`, which starts no read on Linux 5.9 to 6.11,
and was then polled every 150 µs. Each block cost a SHA-256 of its own bytes, of an index block, and of a group of digests for each.

## Waiting for the disk

| Option | Verdict |
|---|---|
| `O_DIRECT` for every read, with a block cache in the process | A node with the default budget and a state of some GB would lose the page cache that serves it today |
| `RWF_NOWAIT` first, and a direct read after a miss | From Linux 6.12 the first call starts a read too, so each miss would read twice |
| Buffered io_uring | Container runtimes refuse it, and a read into the page cache costs three times the CPU time |
| **`mincore` on a mapping that is never touched, then `pread` or native AIO with `O_DIRECT`** | Chosen. It behaves alike on every kernel. `cachestat` needs Linux 6.5 |

Direct reads never warm the page cache, so a block that is missed twice within about 4,096 misses is also requested into it. A cold store that would fit into memory therefore warms more slowly than before under uniform keys; new tables are written through the cache.
A direct read reports no error. Its lookup falls back to the blocking read, which is also the portable path, so there is one place that classifies errors.

## Fingerprints

| Option | Verdict |
|---|---|
| Keep fingerprint blocks, and cache them in the process | They add 17 bytes to each row of each rewrite, and two passes of SHA-256. They would be resident within seconds of a restart |
| A table of keys that the apply stage maintains | No superseded rows and no filter probes, but every path that changes the state would have to keep it coherent, and a slip is a wrong answer |
| Learn each block at its first read | 33 million small objects, and 90 minutes to warm at full size |
| **An immutable set per table, in memory only, from the table's writer** | Chosen. The secret key allows 64 bits and GMAC. A restart loses the sets, and a background read rebuilds them |

Half of the main job's keys never have a condition, and each of the others is used about once a day per node, so no recency policy can tell them apart. The prefixes of 1,024 sampled keys can.

## Authentication

Smaller units in a new format would save about 3 µs per read, but nothing in scans and compactions. Instead a table remembers a keyed hash of each block that the process has written or verified.
On a loaded machine, GMAC took 0.9 µs for 4 KiB against 4.8 for SHA-256, and 0.13 against 0.29 for a row. No format changed.
