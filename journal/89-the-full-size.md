# One node with 1.2 billion keys

## Problem

Users hold 200 GB, and [the largest run](30-large-state.md) had 41 GB. The largest available machine has 8 cores, 32 GB of memory and 24 GB of free disk.

## Method

[docs/benchmark.md](../docs/benchmark.md#one-node-at-full-size) has the commands. The node had TLS, an archive on its own disk, a `memory_budget` of 8 GiB and a cgroup limit of 20 GB. The generator ran on a second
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
