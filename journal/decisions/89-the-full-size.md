# One node with 1.2 billion keys

## Problem

Users hold 200 GB, and [the largest run](30-large-state.md) had 41 GB. The largest available machine has 8 cores, 32 GB of memory and 24 GB of free disk.

## Method

The benchmark page of release 0.2.0 has the commands, which [270](270-five-nodes-at-full-size.md) replaces. The node had TLS, an archive on its own disk, a `memory_budget` of 8 GiB and a cgroup limit of 20 GB. The generator ran on a second
machine, through a software tunnel that takes about one core on each side and has a round trip of 3 ms. A key has 23 bytes and a value 144. Every figure is a single run.

**The load used a patched node.** Unpatched, it took 220,000 to 330,000 keys a second, and half of its CPU went to looking up keys that did not exist, mostly in the filters of up to 60 runs. From 46 million keys on,
the node skipped that lookup for the dataset's containers, which gives the same rows. The load then took 43 minutes, and left 13.3 GB. The 60 to 90 minutes in the docs are extrapolated. Every measurement used an unpatched build.

| Device | What it flatters | What it makes worse |
|---|---|---|
| Padded values, 11 bytes of disk per key | The page cache holds 85% of the rows instead of about 6%. Deltas are under a quarter of their usual size, and compactions shrink at least as much. The bytes per handoff are therefore **no evidence for the target of 2.5 KB** | Each lookup decompresses 16 KiB, which is 11% of the CPU. The loaded tables predate fingerprints |
| Discarded chunks | The node has no old ledger to scrub, list or read | The archive shares the disk and the CPU |
| One node | It has no replication | It serves all 4,000 terminals, instead of 800 |

Ten minutes are also too short for a merge into the bottom run, and the handoffs delete nothing. Each run leaves its events, so the last began with 1.25 billion keys.

## Runs

Times are in ms. Every run passed the checks of its answers and of the keys that it wrote.

| Commit | Offered; duration | Committed per second | p50 | p99 | CPU per handoff, µs | Disk reads per handoff |
|---|---|---|---|---|---|---|
| ba7eadd | 30,000; 90 s | 29,555 | 86 | 4,227 | 192 | 0.28 |
| 23f3d62, **a fresh store with a million keys** | 30,000; 30 s | 29,678 | 9.7 | 59 | 155 | 0 |
| 23f3d62, 20 streams | 30,000; 40 s | 29,708 | 43 | 229 | 157 | 0.28 |
| 23f3d62 | 30,000; 40 s | 29,272 | 109 | 15,860 | | 0.18 |
| 23f3d62 | 20,000; 40 s | 19,785 | 8.4 | 36 | 224 | 0.15 |
| 23f3d62, invalid: [terminals never reconnected](114-the-accept-queue.md) | 30,000; 60 s | 19,106 | 26 | Over 63,000 | 275 | 0.10 |
| 2a85eb9, limit of 9.3 GB, which leaves 1.3 GB of page cache | 20,000; 60 s | 19,803 | 17 | 134 | 253 | 0.93 |
| **0b61824** | **30,000; 10 minutes** | 29,880 | 67 | **44,564** | 189 | 0.15 |
| a8e3a48 | 20,000; 10 minutes | 19,798 | 12 | 61 | 239 | 0.16 |

**The target is missed, because the machine's CPU is saturated.** A small state already takes 4.6 of its cores, and the tunnel another. At full size the node had a backlog for the first 140 s and the last 120 s. In between,
the worst interval of each 10 s had a p99 of 111 to 1,352. Once waits pass 300 ms, terminals reconnect, and their handshakes take the CPU that would remove the backlog; the run had 147,764 retries.

| Profile in the seventh minute | Share |
|---|---|
| Prefetch | 39% |
| Of that: decompression; cached reads; filter probes; finding each run's table | 11%; 7%; 5%; 4% |
| HTTP and TLS | 27% |
| Compaction; the loop; the archive | 6%; 6%; 5% |

The store had 67 to 94 runs, and a lookup probes each. No other design was tried at this size. **Wrong guess:** that one worker did all lookups of a large message. They were already split.

| Bytes written per handoff, 0b61824 | WAL | Ledger | Delta | Compaction | Archive | Sum |
|---|---|---|---|---|---|---|
| | 508 | 447 | 77 | 169 | 157 | 1,358 |

Resident memory peaked at 7,764 MiB in that window, and at 8,067 during the bulk writes that end a run. No sample exceeded the budget of 8,192. Filters and indexes took 2.6 to 2.8 GB.

## Restarts

From the start of the process until `/readyz`, with builds from ba7eadd to 31d8111. The previous process took another 0.5 to 1.7 s to exit, also after SIGKILL.

| Restart | Count | Ready, s | Opening the store; WAL; ledger, ms | All filters resident, s |
|---|---|---|---|---|
| Idle, two of them with an empty page cache | 11 | 0.25-0.64 | 131-555; 3-140; 2-129 | 3.1-7.1 |
| Under load, one with an empty page cache | 7 | 0.80, 0.84, 0.93, 1.03, 1.08, 1.93, and a [probe that starved](114-the-accept-queue.md#what-remains) | 350-797; 87-266; 4-170 | 3.9-10.8 |

| One SIGKILL and one SIGTERM in a run | Longest commit gap | p99 | Recovery |
|---|---|---|---|
| 37e238c, 20,000 tx/s, 115 s | 2,339 | 6,160 | Waits were normal again after 20 to 30 s |
| 31d8111, 30,000 tx/s, 180 s | 3,041 | 123,732 | 25,746 committed per second; the backlog outlasted the window |

An earlier run at 20,000 was invalid, because the generator ran out of ports. The runs named 37e238c used that change just before its rebase over a commit to the journal.

## The second attempt

The same method, on two other machines. Commit 1f20142 loaded the keys in 45 minutes, again patched to skip the lookups. From the third row on, `transfer_per_second` had its default.

| Build | Duration | p50 | p99 | CPU per handoff, µs | Note |
|---|---|---|---|---|---|
| ecb3d19 and parallel filter loading | 35 s | 25 | Over 12,000 | 187 | Invalid: a reconnect storm began after 20 s. 101 runs |
| With huge pages; two restarts | 75 s | 25 | Over 7,000 | 179 | Invalid: the backlog outlasted a drain timeout of 1 s. It had none before the first restart |
| With huge pages | 30 s | 20 | 311 | 180 | The client lost up to 18% to the hypervisor |
| With filters after the request table; two restarts | 90 s | 129 | Over 35,000 | 162 | Invalid: the generator was probably short of ports |
| b6ffd18 | 120 s | 35 | 346 | 173 | The node's machine lost 0.4 cores |
| **d36d5d8** | **10 minutes** | 12 | **66** | 167 | 8 retries; about 50 runs; 0.08 disk reads per handoff |
| d36d5d8; six restarts | 320 s | 54 | 52,167 | 178 | 591,874 retries |

The node is close to saturation, and the two runs with steal time had five times the p99, although their builds also differ. So the ten minutes show what a quiet hypervisor allows, and not a margin.

| Change | Its own gain |
|---|---|
| Huge pages for the whole heap, instead of its first GiB | In a closed loop, 39,600 and 41,000 tx/s against 35,600, by switching the kernel's setting. A killed process exits in 0.1 s instead of 1.0 to 1.3 |
| 16 filters load at a time | 0.8 s instead of 3.0, when idle |
| Filters load after the request table | The store opens in 0.42 to 0.53 s under load, instead of 0.80 to 0.89 |
| [Cheaper lookups](141-lookups-without-blocked-threads.md) | With the huge pages, lookups fell from 35% of the CPU time to 30%. Decompression is 11% and cached reads are 7% |

Huge pages have a cost under this hypervisor, which supplies memory on demand. Mapping the heap takes 0.75 cores for 10 to 20 s after a start, and an idle store opens in 0.23 to 0.39 s instead of 0.09.

| Restarts of d36d5d8 | Until ready, s | Until all filters are resident, s |
|---|---|---|
| Idle | 0.56, 0.39, 0.42, 0.36 | 1.9, 1.6, 0.8, 0.7 |
| Idle, with an empty page cache | 0.63, 0.69 | 1.6, 1.7 |
| Under load, SIGKILL | 1.47, 1.21, 0.91 | 1.9, 1.3, 0.9 |
| Under load, SIGTERM | 0.99, 0.99, 0.79 | 1.9, 1.1, 3.6 |

The probe of `/readyz` needs a handshake of its own among 4,000 others, so these times are upper bounds. In the first second of a restart, handshakes took 17% of the machine, filters 12% and the request table 8%.

**Wrong guess:** that a slow recovery after a restart came from the node. The generator's machine was spending 4.9 cores in the kernel with 8,000 ports in TIME_WAIT, although `tcp_tw_reuse` was set.
With `tcp_max_tw_buckets=1000`, the next run was back at the offered rate 3 to 4 s after each of two restarts. The final run had that setting and still needed about 15 s, and it was not profiled.

Smaller compressed blocks were not tried. They would mostly help these padded values, and need another load.
