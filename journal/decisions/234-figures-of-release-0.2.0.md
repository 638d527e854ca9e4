# The figures of the builds that led to release 0.2.0

These four pages were the manual's performance pages until it got a single one. They are kept whole, because they compare each figure with release 0.1.0 and give the cause of each miss.

## Performance

This page has the figures of the production profile on one host. Other pages have those of faults and heavy neighbours, of CPU time and the highest rates,
of separate machines and a 200 GB state, and of [300 clusters](../../docs/internals/fleet.md#300-clusters-on-40-machines).

### Method

Five nodes and the load generator share one otherwise idle 32 vCPU AMD EPYC virtual machine and its one disk, with default settings.
Each run is `ledgerkv bench --local` with the flags shown: 4,000 terminals offer 30,000 handoffs a second. A wait runs from a request's scheduled time to its answer, and times are in milliseconds.
Each table names its commit. A figure with a range is the median of three runs that alternated with release 0.1.0.

The benchmark marks a run invalid if the generator sends more than 2 ms late at p99, or if the back-office traffic falls behind. The waits include the generator's lag.
The machine's host has other tenants, and withheld up to 4% of the CPU time during the single runs.

### The full-size profile

These are single valid runs of `--profile full-size --real-disk leader --keys 16000000 --duration 30s`, with [emulated disks](../../docs/internals/benchmark.md#a-disk-per-node) for the followers. With one run each, the difference in p99 may be noise.

| Measure | Target | Commit fce14640 | Release 0.2.0 |
|---|---|---|---|
| p50 | | 5.2 | 5.7 |
| p99 | 5 | 16.4 | 19.6 |
| p99.9 | 12 | 35.8 | 32.8 |
| p99 of the worst 10 s | 30 | 17.9 | 23.2 |
| Longest commit gap | | 13 | 14 |
| CPU per handoff over all nodes, µs | 250 | 519 | 524 |
| Of which the leader | 60 | 137 | 233 |
| Bytes written per handoff and replica | 1,700 | 2,404 | 2,826 |
| Reads per second on the busiest disk | 12,000 | 7,722 | 44,823 |
| Hit rate of the leader's lookups | | 50% | 31% |
| Peak resident memory, MiB | 2,233, the run's `memory_budget` | 1,683 | 1,488 |

The largest stage of a commit is `replication`, with a p99 of 4.8. A second run of each build was invalid, with waits of seconds, while the host withheld 27 to 32% of the CPU time.
[journal/233](233-the-full-size-profile-after-the-redesign.md) has every run and stage.

The shared disk was last measured with release 0.2.0, in single valid runs with `--keys 8000000 --duration 30s`. The p99 was 11 with `full-size` at 20,000 handoffs a second, and 272 with `production` at 30,000.
At 30,000 a second that release has little margin: in four runs during which the host withheld 6 to 21% of the CPU time, waits reached many seconds. [journal/178](178-release-0.2.0-on-the-full-size-profile.md) has every run.

### The production profile

The figures from here on precede the current generator. This is one run of [`--profile production`](../../docs/internals/benchmark.md) on commit f292b6e: ten minutes with 16 million uniform keys, TLS, an archive and back-office traffic. It needs 70 GB of disk.
It passed every check of answers and files, but **it is invalid as a timing**, since the generator lagged by 3.6 at p99.

| Measure | Target | Measured |
|---|---|---|
| p50 | | 12 |
| p99 | 10 | 62 |
| p99.9 | 25 | 157 |
| p99 of the worst 10 s | Twice the run's | 236 |
| Needless elections | 1 | 0 |
| Bytes written per handoff and replica | 2,500 at 200 GB | 2,566 at 2.4 GB |
| CPU per handoff over all nodes, µs | 250 | 547 |
| Peak resident memory, MiB | 2,048 | 1,660 |
| Peak lag of the archive, s | 10 | 3.0 |

These variations of the profile are single runs too. Only the rebuild is a valid timing; in the others the generator lagged by 5 to 8.

| Variation | Commit | Keys, millions | Seconds | p50 | p99 | Target |
|---|---|---|---|---|---|---|
| `--fault leader-kill` | d36d5d8 | 16 | 60 | 15 | 178 | 20 |
| `--start cold` | d36d5d8 | 16 | 30 | 14 | 67 | 25 |
| `--start loaded --distribution zipf` | d36d5d8 | 16 | 60 | 10 | 158 | 25 |
| `--start loaded --values json` | 098cfe0 | 5 | 40 | 9.9 | 49 | 25 |
| `--start loaded --fault follower-wipe --fault-interval 60s` | 098cfe0 | 5 | 75 | 8.5 | 48 | 20 |

The wiped node was current after 20 s, which is 87 MB/s against a target of 200. After the JSON run, a store took 1,520 MB for a live state of 1,212 MB, against a target of a third.

### Beside release 0.1.0

The comparison uses commit 0aeddcd, a smaller state and shorter runs: `--profile production --keys 5000000 --start loaded --warmup 8s --duration 18s --drain-timeout 3s`. Release 0.1.0 could not carry the rate, so its waits are lower bounds.
One calm run and one run with kills of this build were invalid, while the host was busy. The latter gave the upper ends of the three ranges with kills.

| Flags | Measure | This build | 0.1.0 |
|---|---|---|---|
| None | Committed per second | The offered rate | 19,659 (14,323-21,452) |
| | p99 | 62 (37-69) | 11,993 (10,551-16,318) |
| `--fault leader-kill` | p99 | 38 (24-2,277) | 12,648 (11,010-17,170) |
| | Median commit gap | 14 (12-129) | |
| | Median time until the killed node is current | 951 (843-4,052) | |

A rolling upgrade from 0.1.0 to commit 098cfe0, with a small state (`--rate 30000 --driver client --fault rolling-upgrade --old-binary FILE --duration 30s`), had a p99 of 6.1 and no client error, in one run.

### Why targets are missed

| Miss | Cause | Profile and attempts |
|---|---|---|
| p99 on the production profile | Five nodes share one disk queue, which is about 75% busy. A WAL sync takes 2.8 on average and 15 at p99, and the leader's read before each handoff takes 2.6 and 17 | [141](141-lookups-without-blocked-threads.md), [142](142-the-disk-as-one-queue.md) |
| p99 after a bulk load | The load leaves 45 to 85 runs in the store's first tier, whose compaction takes about 30 s | [142](142-the-disk-as-one-queue.md#the-final-runs) |
| p99 under leader kills | The displaced terminals' handshakes, the new leader's lookups on a cold cache and, probably, the killed node's catch-up on the same disk. The commit gap itself is short | |
| The rate of a rebuild | The transfer pauses while WAL syncs are slow, and its source and destination share that disk | [142](142-the-disk-as-one-queue.md#changes) |
| The size of a JSON store | Blocks shrink to 28%, but the store also holds superseded rows until their next merge | [142](142-the-disk-as-one-queue.md#json-values-in-the-store) |
| CPU per handoff | A small state already takes 270 µs. Lookups, compactions, the archive and the back-office traffic add the rest | performance-per-core.md |

### Figures of release 0.1.0

The two-hour soak ([journal/42](42-soak.md)), other workloads ([journal/52](52-other-workloads.md)), start-up with many chunks ([journal/27](27-pruning.md)) and [300 clusters on one host](../../docs/internals/fleet.md#many-clusters-on-one-host)
were last measured with 0.1.0.

## Performance under faults and beside heavy work

### Method

    CGO_ENABLED=0 go build ./cmd/ledgerkv
    scripts/measure-faults ./ledgerkv faults python neighbours --seconds 9 --warmup-seconds 5 --turn-seconds 4

Five nodes with TLS and the generator share one otherwise idle 32 vCPU AMD EPYC virtual machine. 4,000 terminals offer 30,000 handoffs a second on 100,000 containers, with an attempt timeout of 300 ms.
**That state is small.** performance.md has leader kills on the production profile, where waits are much longer. The other faults were not timed there.

Times are in milliseconds. A cell is the median and the range of three runs, and every run passed its checks. Release 0.1.0 ran between them with `--binary`, once unless its cell has a range.
A star marks a run near which the machine's host withheld much CPU time.

### Faults

A run has three faults of one second, 3 s apart. The targets are a p99 of 20 and a median commit gap of 20. Link faults pass the peer traffic through the generator, which adds about 1 to the median wait.
Terminals use the plain driver unless a row names a client. The Python rows time 40 Python terminals beside the full load.

| Fault | Commit | p99 | Commit gap | 0.1.0: p99 | 0.1.0: gap |
|---|---|---|---|---|---|
| `leader-kill` | 0aeddcd | 7.0 (6.7-7.0) | 7 (5-8) | 10 (7.6-18\*) | 7 |
| `leader-cut` | 0aeddcd | 17 (14-17) | 17 (16-19) | 315\* | 68 |
| `leader-cut-in` | 0aeddcd | 19 (16-**28**) | **26** (22-30) | Not run | |
| `leader-cut-out` | 96a07ec | 16 (16-20) | 18 (17-**22**) | 270\* | 77 |
| `follower-cut` | 0aeddcd | 11 (10-12) | 6 (5-6) | Not run | |
| `follower-cut-in` | 96a07ec | 11 (10-12) | 4 (3-5) | 309\* | 5 |
| `follower-cut-out` | 96a07ec | 11 (11-12) | 5 (4-5) | 279\* | 5 |
| `link-cut` | 96a07ec | 7.6 (7.5-7.7) | 3 (3-4) | 309\* | 4 |
| `link-flap` | 96a07ec | 7.1 (7.1-9.5) | 4 (3-5) | 84 | 4 |
| `leader-loss` | 96a07ec | 7.1 (6.8-11) | 3 (2-6) | 167 | 4 |
| `follower-slow-disk` | 96a07ec | 6.1 (5.9-9.4) | 4 (3-5) | 6.4 | 3 |
| `follower-throttle` | 0aeddcd | 14 (12-16) | 4 (3-7) | 161\* | 4 |
| `leader-throttle` | 0aeddcd | **89** (79-103) | **30** (28-62) | Not run | |
| `leader-pause`, Go client | 0aeddcd | 14 (14-16) | 17 (16-17) | 1,106\*; the generator lagged by 174 | 62 |
| `leader-pause`, Python client | 0aeddcd | 14 (14-15) | | Not run | |
| `leader-pause`, where a terminal can only time out | 96a07ec | 295 (293-295) | 15 (15-16) | 266 | 59 |
| `follower-pause`, Go client | 96a07ec | 8.7 (8.5-13) | 3 (3-6) | 12 | 5 |
| `follower-pause`, Python client | 96a07ec | 14 (12-14) | | 12 | |
| `reconnect-half`: the 4,000 terminals that stay connected | 0aeddcd | **73** (67-75) | 38 (32-42) | Not run | |

In the last row, the longest wait while the other 4,000 reconnect was **500** (443-514), against a target of 250.
`leader-term` and `leader-slow-disk` ran once each, on the earlier commit 1f20142, and had a p99 of 9.7 and 8.7. The script's other cases were not timed on this machine.

### Neighbours

Each [neighbour](../../docs/internals/admission.md) ran for 3.2 s beside the terminals, on commit 0aeddcd. That includes its connections and the time in which its rate rises.
The targets are a p99 of 15 for the terminals, and half of the neighbour's rate on an idle cluster. No run had an election.

| Neighbour | Terminals' p99 | Share of the idle rate, % | 0.1.0: p99 | 0.1.0: share, % |
|---|---|---|---|---|
| None | 5.1 (4.7-5.3) | | 5.2 and 7.6 | |
| `large-writes` | **16** (11-18) | **19** (16-32) | 590 | 91 |
| `streams` | 11 (11-11) | **29** (24-29) | 227 | 113 |
| `import` | 7.2 (6.8-8.3) | 55 (**44**-57) | 9.7 | 117 |
| `stalled-watchers` | **22** (17-38) | | 2,310 | |
| `multi-gets` | **18** (16-18) | 59 (59-62) | 118 | 80 |
| `large-record-receipts` | 7.0 (6.5-9.3) | 68 (62-68) | 338 | 73 |
| `hot-key-history` | 8.1 (8.0-9.3) | 67 (63-68) | 31 | 68 |
| `receipts` | 5.1 (4.6-5.3) | 100 | 23 | 100 |
| `full-scans` | 5.7 (5.1-5.9) | 79 (73-79) | 11 | 73 |
| `ledger-downloads` | 7.8 (7.6-8.0) | 84 (83-85) | 31 | 116 |

`hot-key-history` is slower than in 0.1.0: 293,000 items a second against 1,615,000. The probable cause is that each read is now [authenticated](../../docs/internals/history.md#authentication).

### Missed targets

| Miss | Cause |
|---|---|
| A throttled leader | It needs 66 to 177 ms to tell a lack of CPU time from a stall of its host, and all requests are slow meanwhile |
| The gap of `leader-cut-in` | The leader's timeout comes first, and then the followers' margin for jitter |
| Reconnecting terminals | The generator computes all 4,000 handshakes on the nodes' machine. The longest wait follows its concurrency, and a lower one helps only the connected terminals |
| The p99 beside `stalled-watchers` | The slow requests come while the 5,000 watchers connect, within one second |
| The p99 beside `multi-gets` | Probably the leader's garbage collections |
| The share of `streams` | The rate starts low and rises only while commits are fast. One run of 4.8 s on an earlier build reached 49% |
| `large-writes` | Terminals have priority, and wait behind each entry of 1 MiB. The five nodes also share one disk. This build was not profiled |
| Needless elections | One run of `leader-cut-in` had a fourth election, whose cause is unknown |

## Performance per core

This page has the CPU time, the highest rates and the read latency of a cluster with a small state. performance.md has the production profile.

### Method

```sh
go build -o ledgerkv ./cmd/ledgerkv
git worktree add /tmp/release-0.1.0 2384213b && go -C /tmp/release-0.1.0 build -o "$PWD/ledgerkv-0.1.0" ./cmd/ledgerkv
scripts/measure-cpu ./ledgerkv --binary ledgerkv-0.1.0 --binary ledgerkv --runs 3 handoff reads two-cores saturation streams scans three-clusters
scripts/measure-cpu ./ledgerkv --runs 3 counter
```

Five nodes and the load generator share one 32 vCPU AMD EPYC virtual machine and its one disk. The build is commit d36d5d8, whose generator also drives release 0.1.0.
Each case measures 2 to 12 seconds after a warm-up, so a single stall can decide its p99. `--seconds` selects longer runs. Every run passed its checks and had no election.

The two builds alternated, and each cell lists its three runs in order. The machine's host has other tenants. It withheld 6 to 9% of the CPU time during the first run of this build and
the first two of 0.1.0, and under 1% during the others. **The third runs are therefore the fairest comparison.** Waits are in milliseconds, and CPU time is that of all five nodes.

### Results

| Case | Load | Measure | Target | This build | 0.1.0 |
|---|---|---|---|---|---|
| `handoff` | 30,000 tx/s with TLS on a million keys | CPU per handoff, µs | 150, missed | 277, 270, 268 | 377, 364, 377 |
| | | p50 | As 0.1.0 | 2.5, 2.5, 2.3 | 3.1, 3.0, 2.4 |
| | | p99 | As 0.1.0 | 5.3, 4.8, 4.5 | 11.5, 12.9, 4.9 |
| `reads` | The same without TLS, and 50,000 linearizable reads/s | CPU per handoff, µs | 272, missed | 390, 388, 380 | 478, 531, 560 |
| | | Read p50 | | 1.3, 1.2, 1.1 | 3.3, 2.2, 1.9 |
| | | Read p99 | 3, missed | 4.1, 3.8, 3.7 | 15.6, 8.0, 7.0 |
| | | Write p99 | | 5.4, 4.9, 4.6 | 16.6, 9.4, 9.5 |
| `scans` | Eight clients scan an idle cluster | Million keys/s | | 4.6, 6.2, 5.9 | 3.6, 4.0, 4.7 |
| `two-cores` | 30,000 tx/s with TLS, and two cores per node | p99 | 15, met in two runs | 26.8, 8.9, 9.5 | 79, 41, 102 |
| | | CPU per handoff, µs | | 208, 201, 199 | 211, 209, 206 |
| `three-clusters` | Three clusters at 30,000 tx/s each with TLS and `--batch-interval 7ms` | Worst cluster's p99 | 20, missed | 181, 52, 23 | 104, 91, 41 |
| | | Worst cluster's p50 | | 20.1, 11.6, 10.2 | 15.4, 14.0, 9.1 |
| `saturation` | 4,000 terminals in a closed loop | Thousand tx/s | 12 times etcd, missed | 136, 162, 165 | 122, 145, 154 |
| `streams` | 20 pipelined streams | Thousand tx/s | 330, missed | 198, 194, 231 | 132, 159, 193 |
| | | p99 | | 50, 216, 47 | 70, 62, 43 |
| `counter` | 1,000 terminals add to one key | Thousand tx/s | 100 | 129, 189, 187 | Has no `add` |

In the `handoff` case the five nodes write 7.3 KB per handoff, and those of 0.1.0 write 6.0 KB.

#### Beside etcd

The earlier commit bcd58d1 alternated with [tuned etcd](../../experiments/README.md#etcd) on another machine of the same kind. Both ran `--rate 0 --keys 100000 --warmup 3s --duration 6s`.

| Store | Committed per second | CPU per transaction, µs |
|---|---|---|
| ledgerkv | 141,300; 138,322; 141,555 | 137, 126, 124 |
| etcd | 13,777; 16,862; 17,120 | 1,180; 863; 879 |

The ratio of the medians is 8.4.

#### Distant terminals and nodes

A write through a follower takes three round trips. With 2 ms each, one run of the case `distant` on commit bcd58d1 had a p50 of 10.8 and a p99 of 21.6.
Terminals that move to the leader save one round trip, but they all reconnect when it fails. [journal/111](111-round-trips-per-commit.md) compares the two designs.

### The missed targets

| Target | Cause | Details |
|---|---|---|
| CPU per handoff | Over a third of the time is in the kernel, for sockets, wake-ups and syncs, and the rest has no large part. Reading sockets or forwarding requests in batches saves about 40 µs for each millisecond that it adds to the p50. | [journal/128](128-latency-before-cpu-time.md) |
| CPU with reads | The writes alone use nearly all of the target. Each read adds about 70 µs. | [journal/130](130-reads-in-one-round-trip.md) |
| Read p99 | A read takes one round trip to a majority, and then waits until its node has synced and applied the leader's commit index. The generator's own lag has a p99 of 0.6 ms. | [journal/130](130-reads-in-one-round-trip.md) |
| Three clusters | The nodes and generators need 24 of the 32 vCPUs and share one disk. The batch interval that makes them fit adds up to 7 ms. Without it, the p99 was over 180 ms. | [journal/131](131-few-cores.md) |
| Saturation and streams | The five replicas write 6.2 to 6.7 KB per transaction to one disk, which is 1.1 to 1.5 GB/s at these rates. On tmpfs, commit bcd58d1 was 17% faster in the closed loop and 33% faster in streams, which would still miss both targets. More processors for the generator changed nothing. | [journal/129](129-the-leaders-loop.md) |

### Cores per node

With a small state, a leader at 30,000 tx/s nearly fills two cores, so a slower or shared core overloads it. Unpinned, it uses about three cores, and a follower about one and a half.
A large state needs more; see performance.md. Where several busy clusters saturate one host, start their nodes with `--batch-interval 7ms`.

## Performance between machines

This page has the figures of one cluster on separate machines, and of one node with 200 GB. performance.md has those of one host, and [fleet.md](../../docs/internals/fleet.md#300-clusters-on-40-machines) those of 300 clusters.

### Method

The build is commit d36d5d8, without cgo. Each machine is virtual, with 8 AMD EPYC cores and 32 GB. A machine of its own offers 30,000 handoffs a second from 4,000 plain terminals, over TLS.
Times are in milliseconds, and a cell is the median and the range of the runs. Runs alternated with release 0.1.0, and each passed the checks of its answers and of its final state.

Two properties of these machines dominate the absolute figures, so use them to compare builds and not to predict a real network.

- The network is a software tunnel on one core of each machine. A plain echo at this rate has a p50 of 3.1 and a p99 of 9.6, and a write takes up to three round trips.
- The hypervisor took up to 23% of the client's CPU time, and that share changed within minutes. The twelve machines of the next two sections were chosen from 22 for their short waits in a local test.

### Faults of the leader

Five servers ran `ledgerkv bench --credentials DIR --keys 200000 --event-keys 200000 --warmup 8s --duration 30s`, three times per build. A cut or a power loss hit the leader every 10 s, and lasted about 1 s.

| Fault | p99 | Longest commit gap | 0.1.0: p99 | 0.1.0: longest gap |
|---|---|---|---|---|
| None | 49 (45-1,180) | 14-29 | 54 (52-64) | 14-16 |
| Cut off from its peers | 93 (67-101) | 44-130 | 338 (293-471) | 102-103 |
| Power loss, which drops unsynced writes | 222 (208-754) | 42-65 | 338 (336-395) | 93-142 |
| 1% of the packets that it sends are lost | 61 (33-64) | 14-25 | 83 (70-113) | 20-26 |

**Every row misses the target of a p99 of 20 ms.**

| Miss | Cause |
|---|---|
| No fault | The tunnel and the hypervisor. In the run with 1,180, another machine led, and two followers found its replies late and kept switching to a [relay](../../docs/internals/failure-detection.md#relaying). Why that leader was slow was not determined |
| Cut | The 800 terminals of that node reconnect through the same tunnel. In one of nine cuts, the successor was replaced as well, which gave the gap of 130 |
| Power loss | A dead machine closes no connection, so its 800 plain terminals wait for their attempt timeout of 300 ms. They and the backlog behind them then reach the 99th percentile. The [Go and Python clients](../../docs/reference/client.md) hedge instead, but were not measured here |
| Packet loss | The loss adds little to the first row. The p99.9 of both builds is 228 to 256, which is one retransmission timeout of a terminal's connection |

### A large state on five machines

Five other servers ran `--dataset d --distribution uniform --warmup 10s --duration 25s`, six times per build and size, with 700 MB of page cache per node. The large runs began with empty caches, and the small ones directly after their load.

| Build | p99 with 16 million keys (3 GB) | p99 with a million keys | Ratio of the medians; the target is 1.25 |
|---|---|---|---|
| This one | 62 (41-95) | 63 (48-121) | 1.0 |
| 0.1.0 | 153 (88-324) | 66 (44-92) | 2.3 |

**The medians meet the target, but the noise is too large to confirm it.** The six pairs have ratios from 0.4 to 2.0, and the 2.0 comes from the only pair whose client lost no time to the hypervisor.
The leader's reads of the store, which are the only step that depends on the size, took 0.3 to 0.7 on average with the large state, and 0.2 to 0.4 with the small one.
[journal/90](90-large-state-and-faults-between-machines.md) has every run of both sections.

### One node with 200 GB

One node held 1.2 billion keys in 20 GB of memory, page cache included. It archived its ledger to its own disk, and served all 4,000 terminals. These are single runs of
the commands on that release's benchmark page; release 0.1.0 was not run at this size. [journal/89](89-the-full-size.md) has the profile and the other runs.

| Run | Committed per second; 1% are refused by design | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Ten minutes | 29,706 | 12 | 66 | 137 |
| 320 s, with a restart every 50 s | 29,700 | 54 | 52,167 | 73,400 |

| Measure | Result |
|---|---|
| CPU time per handoff | 167 µs, or five cores. In a profile of a slightly earlier build, lookups took 30% of it, and HTTP with TLS another 30% |
| Bytes written per handoff | 1,412: WAL 535, ledger 444, delta 79, compaction 196, archive 158 |
| Peak resident memory | 7,152 MiB, with a `memory_budget` of 8,192 |
| From the start until ready, when idle | 0.4 s, or 0.7 s with an empty page cache |
| The same under load; three times SIGKILL and three times SIGTERM | 1.0 s (0.8-1.5). The longest commit gap was 1.4 s |
| From the start until all filters are in memory | 0.7 to 1.9 s when idle, and 0.9 to 3.6 s under load |

| Miss | Cause |
|---|---|
| The p99 of 10 ms | The node and the tunnel keep about three quarters of the eight cores busy, so requests queue behind every flush, compaction and upload. Inside the node, a commit took 4.2 on average and 23 at p99 |
| A restart within 1 s, in two of six restarts under load | Opening the store takes 0.3 to 0.5 s, mostly for the request table. The handshakes of 4,000 terminals compete with that and with the replay |
| The waits through restarts | A single node has no peer to take its terminals. They all reconnect while it has few spare cores, so it commits fewer than are offered for about 15 s, and once for the whole 50 s. Some terminals' backlogs lasted into the next restart |

To fit the disk, the values are mostly zeros and old chunks are discarded. The store then takes 13 to 16 GB, so the page cache serves 93% of its reads instead of about 6%, and deltas and compactions
are several times smaller. The bytes per handoff therefore do not show what 200 GB of random values cost. The node also has no old ledger to scrub. On the other hand, it decompresses 16 KiB for each lookup,
and serves five times as many terminals as a member of a cluster. An earlier build loaded the keys, patched to skip the lookups of keys that were known to be absent.
