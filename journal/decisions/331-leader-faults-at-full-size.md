# 331. Leader faults at full size

## Problem

The full-size profile had a p99 of 627 ms with leader kills in one invalid run ([240](240-what-the-slowest-commits-wait-for.md)), against a target of 20. Pauses and cuts had not run.

## Method

A temporary build of commit c0ba7793 logged each write attempt that dialed, failed or took over 15 ms, with its node and the time of its dial. A script sampled each process's CPU time and major faults every 40 ms, and grouped both by the time since the fault.
Each row is **one run** of `bench --local --profile full-size --real-disk leader --keys 6000000 --duration 14s`, with a fault every 3 s, on a 32 vCPU AMD EPYC virtual machine that ran nothing else. All passed their checks. Times are in ms.

| Added flags | Steal time | p50 / p99 / p99.9 | Commit gap: median / worst | Until current | Validity |
|---|---|---|---|---|---|
| `--fault leader-kill --settle-timeout 20s` | 5.1% | 10.6 / 154 / 623 | 14 / 16 | 1,501; worst 2,546 | Invalid: not settled, the generator lagged, and the scan fell behind |
| `--fault leader-kill --start loaded --cache-per-key 1000`, so that everything is cached | 0.7% | 4.0 / 28.8 / 59 | 9 / 11 | 1,117 | Valid |
| `--fault leader-cut --start loaded` | 1.1% | 7.4 / 82 / 143 | 27 / 113 | | Valid |
| `--fault leader-pause --start loaded --driver client` | 1.3% | 9.7 / 1,065 / 1,384 | 27 / 130 | | Invalid: the generator lagged |

## Findings

- **Most slow attempts lie in the 200 ms after the fault, and on all surviving nodes.** About 800 terminals dial then. The generator goes from 5 processors to between 8 and 11, and the machine from 23 to between 26 and 29 of its 32. Most slow attempts take 22 to 35 ms.
  A p99 of 20 leaves room for only 30 ms of slow requests per fault.
- **Cold caches are not the only cause:** with everything cached, the same burst gives a p99 of 29.
- **The restarted node's replay delays few requests.** In three of four kills there were few slow attempts while it replayed, and none of the printed intervals had a major fault. Its terminals return 2.5 to 3.5 s after the kill, so their dials overlap the next kill.
- **Once, the backlog lasted.** After the fourth kill of the first run, a third to all of the attempts on every serving node took over 20 ms for 3 s, and the restarted node needed 2.5 s. That run had the most steal time. I infer that the host had no spare capacity; the p99 of 627 probably had the same cause.
- A cut's gap is three times a kill's. The first cut, a few seconds after the bulk load, had a gap of 113 ms. Its cause was not examined.
- With pauses, the Go clients had a p99 of 1,122 in the first 10 s and 54 in the last 4. The trace does not cover them. Their first hedges to each node probably need a full handshake each, all in one generator.

**Not determined:** how much of the burst would remain with a processor per terminal and a machine per node. The benchmark was not changed.

## Options

| Option | Verdict |
|---|---|
| Keep the fingerprints across a restart, and return terminals only after the filters are loaded | Built; see [330](330-fingerprint-files.md). They matter at 200 GB, and were not timed on this profile |
| Background work yields for 200 ms after each election | Built as the variant `yield-after-election`, and **not timed**, so it is not in the product. Compactions, flushes, the scrub and uploads took about 40% of a follower's CPU time in a profile at 200 GB, which is near what the handshakes add |
| Cheaper handshakes | Rejected in [87](87-reconnect-storms.md), since it gives up post-quantum secrecy |

The target remains missed for all three faults.
