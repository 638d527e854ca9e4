# 34. Idle cost, and many clusters on one host

## The problem

1,500 nodes must share 32 cores at about 100 tx/s per cluster. At the start an idle follower used 1.6% of a core and a
leader 3.6%: 30 cores for the idle fleet. At 100 tx/s a transaction cost 12 ms of CPU, and the WAL grew by one 4 KiB block per
transaction until the next snapshot, 200 MB later.

All figures are single runs on a 32 vCPU virtual machine that other work loaded heavily (load average 10 to 150). CPU time and
sizes repeat well. Latencies and saturated rates do not: equal runs differed by a quarter.

## One cluster, each change added to the previous ones

| Change | Idle CPU, follower / leader | Private memory, fresh / after 100 tx/s | CPU per transaction at 100 tx/s | Threads |
|---|---|---|---|---|
| Start | 1.6% / 3.6% | 13-16 / 24-28 MB | 12.1 ms | 14 |
| Only `GOMAXPROCS=1`, for comparison | 1.2% / 2.1% | 12 / 21-24 MB | 8.6 ms | 8 |
| Heartbeats follow the load | 0.9% / 1.2% | 13-17 MB / not read | 10.8 ms | 15 |
| One processor, no huge pages, idle release | 0.7% / 0.9% | 7 / 10-14 MB | 7.0 ms | 8 |
| No Pebble ticker | 0.4% / 0.6% | 8 / 10-12 MB | 7.7 ms | 9 |

**Heartbeats.** One per eight small transactions, between 10 and 500 ms. Counting Raft entries alone would slow a loaded
cluster on a long link, which has few, large entries, so bytes count too. Raft counts its quorum check in heartbeats, which
would have kept a cut-off idle leader for 15 s; ticks now run at 10 ms while the majority is silent. The cost: below 800 tx/s
a silent leader is noticed later, at worst after 1.25 s, where it was 55 ms within 10 s of a write and 0.5 s otherwise.

**WAL.** Deleting the spare segments alone would have left the active one, up to 16 MiB, and everything since the last flush
point. A local flush is no option, since flush points must be equal on all replicas. So the leader marks one in the log, and an
idle replica replaces its whole WAL. After 60,000 transactions at 3,000 tx/s the WAL was 972 KiB. What remains is data: 24 MB of
ledger and 10 MB of deltas.

**Processors.** A timer fast enough to see a burst would cost what the rest saves, so the loop samples CPU time as it runs. The
first window was 25 ms. A collection or a flush filled it on nodes at 100 tx/s, and the busy mode adds threads for good, which
matters with `pid_max` at 32,768. It is now 60 ms. The cost: a burst on an idle node runs on one processor for that long.

**Pebble** wakes every 100 ms to see whether more compactions may run. `strace` showed it as the last periodic timer of note.

**Resident memory was missed here.** 30 MB were pages of the executable at the start, and 35 MB after other features landed. All nodes
share them. Unmapping them when idle would lower the figure and free nothing, so I did not. After 3,000 tx/s the private part
stays at 28-38 MB, of which 18 MB is Go heap in use; I did not attribute the rest, and suspect the block cache.

## Saturation: a tenth of the fleet on a tenth of the cores

`taskset` and `fleet bench` give a scale model. Every run passed its checks.

| Clusters, cores | Offered tx/s | Committed tx/s | CPU per transaction |
|---|---|---|---|
| 30, 4, with faults | 3,000 | 1,278 | 2.8 ms |
| 28, 3, with faults | 2,800 | 692 | 4.0 ms |
| 28, 3, with faults | 933 | 654 and 696 | 4.0 ms |
| 15, 2, no faults | 1,000 | 825 to 969 | 1.9 to 2.2 ms |

That projects to 7,000-15,000 tx/s for 300 clusters on 32 cores, not 30,000. The profile is flat, apart from thread switches: the
runtime's monitor thread takes 25-32% with its 20 µs sleeps, `fdatasync` 8%, sending 6%, checkpoint verification 5%.

| Tried | Result |
|---|---|
| A fixed 40 or 80 ms between partial batches (22 clusters, 3 cores, 2,200 offered) | 1,397 and 840 tx/s. With 14 terminals per cluster, each waiting for its answer, the delay limits the rate before it fills a batch |
| Four commit latencies between batches, at most 50 ms, while threads wait over 1 ms for a core | 622 and 820 tx/s, against 825 and 930 without. Removed |
| Timer slack of 2 or 4 ms, inherited from the shell | 1.5, 1.8, 1.3 cores against 1.9, 1.7, 1.8, at 958-987 against 890-969 tx/s. |
| 2 ms of slack and 40 ms between batches (15 clusters, 2 cores, 300 terminals, 1,500 offered) | 1,480 tx/s at 1.2 ms each, against 872 with the slack alone. The monitor's share was 10%. The best figure, from one run |
| `SCHED_BATCH` | 620 tx/s alone; with 4 ms of slack 985 tx/s at a p50 of 40 ms. Too noisy to decide |

I expected batching alone to fix it, since the sequencer sends a partial batch after 2 ms however slow the commits are. It helped
only together with the slack. The slack is not automatic: only a privileged process can set it on the monitor thread, and its
effect on the main job is not measured.

## Full size

300 clusters on an isolated 32 vCPU machine with one virtual disk, built as a release is, 30,000 tx/s offered for 15 s, with
faults. Each row is one run, in the order of execution, and every run passed its checks. "Committed" counts the window only.
"Host wait" is the time that the virtual CPUs waited for the hypervisor; rows above 100 s say little.

| Terminals | Storage | Slack | Batching | Scan | Committed tx/s | Node cores | Host wait |
|---|---|---|---|---|---|---|---|
| 6,400 | disk | 2 ms | every 40 ms | 10 ms | 9,967 | 22.9 | 25 s |
| 6,400 | disk | 2 ms | 2 × queueing delay | 10 ms | 12,363 | 24.6 | 4 s |
| 6,400 | disk | 2 ms | default | 10 ms | 12,623 | 25.0 | 2 s |
| 6,400 | disk | default | 2 × queueing delay | 10 ms | 3,803 | not valid | 42 s |
| 6,400 | disk | 4 ms | 1 × queueing delay | 10 ms | 12,551 | 23.2 | 10 s |
| 6,400 | disk | default | default | 10 ms | 3,991 | not valid | 68 s |
| 9,000 | tmpfs | 4 ms | 2 × queueing delay | when due | 2,796 | not valid | 672 s |
| 9,000 | tmpfs | 4 ms | default | 10 ms | 13,254 | 22.6 | 156 s |
| 9,000 | disk | 4 ms | 2 × queueing delay | when due | 15,529 | 19.5 | 128 s |
| 9,000 | tmpfs | 4 ms | every 40 ms | when due | **30,239** | 23.7 | 13 s |
| 9,000 | tmpfs | 4 ms | default | when due | 24,376 | 27.7 | 14 s |
| 9,000 | disk | 4 ms | default | when due | 18,078 | 22.5 | 29 s |

"Not valid": `vmstat` showed 89-90% busy or, in the last case, 54% stolen, while the harness counted 8 to 12 cores; I suspect its sampling was starved.

**The slack triples the rate**, far more than the scale model showed. Without it the host switches threads 930,000 times a
second, and `fleet status` under load takes 15 to 18 s.

**The disk was the limit that I had not modelled.** In every run on it about 1,500 threads were blocked on I/O, one per node,
and the device completed 14,000 to 22,000 writes and about 600 flushes a second. A sync then takes about 80 ms, so an interval of
40 ms changes nothing. Five syncs per batch allow 3,000 to 4,400 batches a second for all clusters together.

**The scan.** A node that holds an unanswered request wakes every 10 ms to look for expired ones. With slow commits that is up
to 150,000 wake-ups a second on the host. "When due" sleeps until the earliest deadline or resend instead. Its gain alone is not
isolated: the rows that differ in it differ in terminals or host wait too.

**Batching by queueing delay** (mean commit latency above the lowest seen, per 250 ms, at most 80 ms) gained nothing on the disk,
and its one run on tmpfs was void. A fixed interval held the full rate on tmpfs, with 19% of the CPU idle: p50 94 ms and p99 358 ms in the
clusters without faults, p99 3.8 s in the others.

A third series alternated the product with the prototype (scan when due, and a fixed interval that does not delay 64 ready
requests). All had 9,000 terminals and 4 ms of slack, and passed their checks. The machine's memory was touched beforehand, since I
suspected first use of causing the host waits above. Latencies are of the clusters without faults.

| Build | Storage | Offered | Committed tx/s | p50 | p99 | Node cores | `fleet status` | Host wait |
|---|---|---|---|---|---|---|---|---|
| Product | disk | 10,000 | 9,625 | 518 ms | 1.9 s | 24.1 | 4.4 s | 10 s |
| 100 ms | disk | 30,000 | 19,070 | 3.9 s | 12.6 s | 22.1 | 1.3 s | 65 s |
| Product | disk | 7,000 | 6,017 | 807 ms | 3.3 s | 21.5 | 8.6 s | 38 s |
| 40 ms | tmpfs | 30,000 | **29,747** | 42 ms | 160 ms | 25.1 | 1.4 s | 6 s |
| Product | disk | 7,000 | 6,363 | 565 ms | 2.5 s | 22.9 | 8.2 s | 24 s |
| 100 ms | disk | 20,000 | 16,952 | 1.0 s | 5.3 s | 22.2 | 1.5 s | 35 s |

I expected the product to be comfortable at 7,000 tx/s, about half its saturated rate. It is not: less load only makes the batches
smaller, and the nodes still use 22 cores. I also expected 100 ms to fit the disk, at about 2,300 batches a second. It did not, and I did not
find out why; the writes that grow each WAL are a suspect. No profile was taken at full size. One of ten clusters on one core, with
2 ms and 40 ms, start and checks included, is flat: system calls 38%, of them `fdatasync` 7% and sending 7%; allocation 10%; the
scheduler 9%; the monitor thread 6%; signature verification 3%. So I left the checkpoints alone.

Both were first kept as a patch, and later merged: the scan always, and the interval as `serve --batch-interval`.

**Why 100 ms did not fit the disk.** The guess about WAL growth was wrong. With 50 clusters on a separate 8-core machine, `strace` shows exactly one
4 KiB write and one `fdatasync` per batch and node, about 2,600 a second in all. The device counted 7,100 write requests a second, nearly three per sync. I take them to be
the block, the inode (this ext4 has no journal) and the flush. A device that completes 20,000 requests a second therefore
allows about 1,400 batches a second, and 300 clusters need an interval above 200 ms. On that machine, at 5,000 tx/s offered, one run each:

| Interval | Committed tx/s | p50, p99 of the calm clusters | Node cores | Device writes/s | Elections in calm clusters |
|---|---|---|---|---|---|
| None | 4,480 | 365 ms, 2.9 s | 6.8 | 19,600 | 2 |
| 100 ms | 4,944 | 95 ms, 322 ms | 5.4 | 7,100 | 0 |

**Resident memory** is 37.5 MB at the median with the release's flags, 28 MB of it the executable. The earlier 45.6 MB was of another
build and load. Proportional memory equals private memory, since 1,500 processes share those pages. The largest nodes keep 39 MB of private
memory after 10,000 tx/s and 85 MB after 30,000; I did not attribute it.

## Full size with `--batch-interval`

The product at 5a22bc2 on an isolated 32 vCPU machine whose memory was touched beforehand, with 4 ms of slack:
`fleet bench --clusters 300 --rate 30000 --terminals 9000 --duration 15s --idle 15s --batch-interval D`. Each row is one run, in the order of
execution. Every run passed its checks, with no election in a calm cluster, and with about 300 refusals a second beside the commits.

| Interval | Storage | Committed tx/s | p50, p99 of the calm clusters | p99 of the others | Node cores | `fleet status` | Host wait |
|---|---|---|---|---|---|---|---|
| 250 ms | disk | 29,317 | 191 ms, 2.6 s | 4.0 s | 19.9 | 1.1 s | 12 s |
| 180 ms | disk | 24,446 | 1.2 s, 7.5 s | 12.6 s | 22.9 | 1.3 s | 14 s |
| 250 ms | disk | 28,999 | 203 ms, 2.6 s | 4.1 s | 20.2 | 1.2 s | 10 s |
| 40 ms | tmpfs | 29,477 | 143 ms, 528 ms | 5.8 s | 25.6 | 3.2 s | 15 s |
| 250 ms | disk, another machine | 22,599 | 2.5 s, 9.0 s | 12.1 s | 21.0 | 1.0 s | 101 s |

The prediction of more than 200 ms held: 180 ms falls behind, and 250 ms nearly keeps up. Its p99 is ten intervals; I did not
find out why, and did not record the device's counters. The run on tmpfs was slower than the prototype's two (p99 160 and 358 ms), which ran on other machines.
Idle resident memory was 38.1 to 38.6 MB at the median, 42.9 to 43.3 at the 95th percentile and 104 to 114 at most.

The last run fell behind at 250 ms. Its host wait is the suspect, but one run cannot separate that from a slower disk. Three more runs, at 320 and
400 ms, failed at start: `serve` accepts at most 250 ms. `fleet bench` does not check that limit itself, and reports the node's error.

## Comparing ledgers

| Option | Verdict |
|---|---|
| Newest checkpoint roots, as `status` did | Nodes at different checkpoints are not compared, and the root is the cluster's, not the node's |
| Every node's root at the lowest committed version | One lagging node shrinks the check of all |
| Each node's root at its own version, against the longest ledger | Chosen. One round trip when idle, two under load |

The three stages (listed nodes, unlisted members, roots) end at a half, three quarters and all of the timeout, so a hung node
cannot take the comparison's time. With the cores saturated the command took 3.1 to 5.2 s, its own start included.

## The harness

One generator per cluster would have needed 300 timers of 5 kHz and gigabytes of histograms, so all clusters share two
recorders. Proxies need 120 descriptors per cluster and double the cost of a message, so only clusters with link cuts have them.
