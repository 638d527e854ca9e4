# 320. Where the time goes at full size

## The questions, written before the machines were borrowed

1. When five nodes with 1.2 billion keys each commit 30,000 handoffs a second, how far is the wait from the least that their hardware allows, and what do the machines and the slowest 1% wait for?
2. At which rate, value size, burst, disk delay or packet loss does that cluster stop keeping up, and why?
3. With this release's changes, does a wiped node serve again at this size, and how soon does a restarted one read the device only once per handoff?

One host cannot hold five such nodes ([270](270-five-nodes-at-full-size.md)). The smallest cluster has five nodes and a generator with 8 cores each, and an archive with 4.
The procedure and the recorders passed first on one host, with 400,000 keys. Question 3 needs a second cluster, once those changes exist.

## The table

The build is c0ba7793. Times are in ms, as p50 / p99, unless a cell has a unit. The five machines ran once, for 120 s without a fault, 50 s after their start.
The emulation ran three times for 30 s, and a cell has the median. All answers were checked, and each ledger held exactly the acknowledged transactions.

| | Five machines, 1.2 billion keys each | [Emulation](../../docs/internals/benchmark.md#a-disk-per-node) on one idle host, 16 million keys |
|---|---|---|
| **The wait and its limit** | | |
| Wait | **110 / 3,981** | **5.0 / 13.5** (p99 13.5 to 14.1) |
| Limit, from probes on the idle machines | **6.8 / 16.7** | Not measured |
| Echo; read; sync | 2.9 / 11.4; 0.27 / 2.4; 0.53 / 4.7 | |
| Limit, from probes beside the load | 14.6 / 64 | **1.7 / 4.2** (p99 4.1 to 5.0) |
| Echo; read; sync | 5.9 / 45; 0.29 / 7.6; 0.81 / 13 | 0.28 / 2.2; 0.26 / 1.7; 0.72 / 3.3 |
| Wait over the first limit that was measured | 16 / 238 times | 3.0 / 3.2 times |
| **Phases of a request** | | |
| Before it is sent: behind the terminal's previous request, or the generator's lag | 28 / 3,867 | 0.08 / 4.4 |
| In flight | 68 / 251 | 4.8 / 12.3 |
| · An echo from the generator to a node, for comparison | 14 / 98 | 0.28 / 2.2 |
| · Lookup on the entry node | 1.8 / 41 | 0.59 / 2.9 |
| · Until it is forwarded | 0.09 / 1.9 | 0.06 / 0.9 |
| · Round trip to the leader | 28 / 200 | 3.1 / 9.6 |
| · · Prefetch | 1.0 / 46 | 0.07 / 2.0 |
| · · Waiting for a batch | 0.8 / 25 | 0.72 / 2.5 |
| · · Evaluation | 0.3 / 8.8 | 0.29 / 1.8 |
| · · Replication | 9.3 / 48 | 1.3 / 4.6 |
| · · · One WAL sync | 0.8 / 16 | 0.59 / 3.2 |
| **Phases of the machines:** three of five; four; the last | | |
| Offline build | 234; 252; 285 s | |
| Start until ready, idle | 1.5; 1.6; 2.5 s | |
| Restart of a killed leader under load, until ready | 3.8; 4.2; 4.6 s | |
| Fingerprints; rebuild of one node | 15 minutes; over 27.5 minutes, both from [270](270-five-nodes-at-full-size.md) | |
| **Processor time, %** | Leader; followers; generator | The whole host |
| Computing | 47; 33-48; 16 | 36 |
| Sending and receiving: the kernel's network code | 3; 2-3; 5 | 6 |
| The machines' network tunnel, and the generator with the disk emulator | 6; 5-6; 8 | 22 |
| Disk: the kernel's file and block code | 4; 4-5; 0 | 5 |
| Scheduling, kernel threads and the recorder | 6; 5-6; 7 | 9 |
| Waiting for the disk, with nothing to run | 2; 1-2; 0 | 5 |
| Waiting for the hypervisor (steal time) | **13; 5-28; 34** | 1 |
| Waiting for a message, with nothing to run | 19; 20-39; 30 | 17 |
| Cores that a node uses: leader; followers | 4.3; 3.4-4.5 | 3.9; 2.6-3.3 |
| Cores' worth of its threads that wait in the kernel's run queue | 3.2; 1.3-2.6 | 2.8; 2.2-2.8 |
| **A follower's CPU time, %** | | |
| Lookups | 20-23 | 12-14 |
| Client port, peers, loop, WAL and apply | 24-29 | 37-47 |
| Background: compaction, flush, scrub, archive, state hash, fingerprints | 38-46 | 21-34 |
| **Why the last were last** | | |
| Mean of the slowest 1%: before it is sent + in flight | 4,864 + 127 | 3.1 + 15.3 |
| Share of the slowest 1% in the worst tenth of the intervals | 58% | 76% |
| Intervals in which some machine lost a tenth of its time | All | None |

**How the limit is counted.** A durable commit needs a round trip from the terminal to the leader, one device read, and the second fastest of four followers' round trip and sync.
[report_time.py](../../experiments/fullsize/report_time.py) draws each from the probes' samples, and queues the requests of a terminal with 7.5 arrivals a second. Computing takes no time in that model.
The product makes a third round trip for four of five terminals, since they enter at a follower. The probes beside the load also wait for processors that the product occupies, so that limit is too generous.

**How the shares are measured.** `/proc/stat` gives the idle, I/O and steal times, and 19 stack samples a second and processor divide the rest. The stages are the nodes' histograms, interpolated within a bucket.
They have one sample per message or batch, so they underweight the busy moments, and do not add up to a request.

## Why the last ones were last

- **On the five machines, they waited for others, in their own terminal.** A terminal is saturated once its requests take 133 ms. The slowest 1% took 127 ms in flight, and spent 97% of their wait behind the terminal's backlog.
  Backlogs grew while one node lost 26 to 46% of its time: the worst 10 s were those with the leader at 36%, or directly after. The generator's machine lost a third throughout, and a bare echo from it took 14 / 98.
- **The product's own share there** is the distance to a small state on the same machines, which had 31 / 287 with 21% of steal time on the generator and 8% on its leader. The mean lookup took 3.6 ms against 0.5, although the device needed 0.4 to 1.3.
  The leader also spent 12.6% of its CPU time on compressing its peer traffic, on links that were not full.
- **In the emulation, they were slow in flight,** and came in bursts. The median interval of 100 ms had a p99 of 10.3, which is still 2.4 times the limit. [240](240-what-the-slowest-commits-wait-for.md) traced such bursts to documents and collections.
- **Slower machines** were last in the build and the start. The last builder had the most steal time, 7% against 0 to 5%, and the last starter needed 433 ms to open its store, against 120 to 195.

In both columns, a thread waits for a processor for 37 to 92% as long as it runs, although 15 to 39% of the processor time is idle. A commit pays that wait at each of its wake-ups.
The five machines' kernels also start with `sched_vcpu_pack=15` and without halt polling. Those are the provider's settings, and I left them.

## What each column does not show

| Column | Shows | Does not show |
|---|---|---|
| Five machines | The real number of runs, filters, reads and background work, on separate kernels and disks | The wait on dedicated cores or a real network. The steady state: few fingerprints were loaded, so a handoff read the device 2.05 times. Random values, documents, scans and watchers ([270](270-five-nodes-at-full-size.md#what-the-runs-do-not-show)). The rows were not hashed after this run, and the run with the restarts had only its answers checked, since I deleted its archive too early |
| Emulation | The product without steal time, with the cache misses of 200 GB, random values and all back-office traffic | A network, separate processors, and what grows with the state. Four disks are emulated, and slower than the real one, on which alone the probes ran. The recorder ran beside it; without it, [235](235-three-pairs-beside-release-0.2.0.md) had 5.0 / 13.8 |
