# The cache misses of a full-size node

## Problem

The production profile let a node cache a third of its state, and half of its lookups hit. The one run with 200 GB had values that compress, and 93% hit. Users have 1.2 billion keys of random values on nodes with 32 GB.
Five such stores do not fit one host, and the next redesign of the lookups needs a mode that it cannot win by keeping more in memory than would fit.

## Options

| Option | Verdict |
|---|---|
| Set the hit rate to 6%, by evicting pages at random | It hides what a design gains from choosing what to keep, and it does nothing to a cache in the process |
| `--cache-fraction 0.06` | The limit depends on the size of the values, and it left a cache in the process uncounted unless one metric named it |
| One cgroup limit of a constant plus bytes per key | It needs no metric. But a node's resident memory varied from 1,201 to 1,870 MiB between runs with the same flags, because of the collector's slack, and the whole allowance is 366 MiB |
| Bytes per key for the page cache and the process together, with the process measured twice | Chosen |

The allowance is (32 GB, less 2 GiB of `memory_budget` and 1 GB for the system) over 1.2 billion keys, which is 24 bytes. With uniform keys, the traffic through the cache is the same at both sizes,
so a page's time in the cache and the time until its next use shrink by the same factor.

A node declares its indexes and caches in two gauges. As a check from outside, its live Go heap and its anonymous memory outside of that heap count as far as they exceed 512 MiB. At 30,000 handoffs a second, release 0.2.0 had
290 to 400 MiB of that beside its indexes. So up to about 200 MiB, or 13 bytes per key at 16 million keys, could still be hidden. A second run with other `--keys` shows that as a slope.
The allowance does not charge the collector's slack on structures in the Go heap, which favours those by about 60% of their size.

## Who reclaims

The earlier limiter kept each cgroup at its limit, so the node's own threads reclaimed a page for each one that they read. A real node has `kswapd` for that. The limiter now lowers the limit every 10 ms,
which reclaims in its own thread, and then raises it by 256 MiB. That takes about 7% of the generator's CPU time. Its effect on the nodes was not timed alone.

## A wrong guess

I expected a hit rate of 6 to 9%, which a model reviewer had seen when a tmpfs archive displaced the leader's cache by accident. Release 0.2.0 gets about 30%, and needs 1.4 device reads per handoff instead of 2.
Its lookups read fingerprint blocks for the containers, which take about a tenth of the values' space, and I infer that those stay cached in part. The followers, which read whole values for gets, hit 10 to 13%.
The estimate of 6% also assumed a node with 20 GB, which is `--cache-per-key 15`. [178](178-release-0.2.0-on-the-full-size-profile.md) has the runs.

The indexes and filters take 5.8 bytes per key here, and took 2.3 in the run with 200 GB. That run had blocks of 16 KiB and few superseded rows, so the sizing rule of 5 bytes per key may be too low for random values. It was not measured at full size.
