# 322. Where the time goes in release 0.3.0

This repeats [320](320-where-the-time-goes.md) on seven new machines of the same kind, with the code of commit 3389148f. The method and its limits are those of 320.

Before the load, transactions with failing conditions made each node compute all 7.6 GiB of its fingerprints, which took about 13 minutes. The load then ran for ten minutes, with an attempt timeout of 3 s.
The leader was killed at 2, 4, 6 and 8 minutes, and node 5 was wiped at 3. **That run is invalid as a timing:** it committed 27,580 handoffs a second, and 4% of the requests were never sent.
Every answer passed its check. All five ledgers held exactly the 17,862,810 acknowledged transactions, all five stores had the same hash over every row, and the attestations matched the archive.

## The table

Times are in ms, as p50 / p99, unless a cell has a unit. Each column is one run, and the first two are parts of the same one.

| | 1.2 billion keys, the first two minutes: no fault | The last two minutes: four nodes and a rebuild | 2 million keys, 60 s, 20 minutes earlier |
|---|---|---|---|
| **The wait and its limit** | | | |
| Wait, for each minute | **15.7 / 91** and **15.7 / 175** | 270 / 153,000 and 383 / 118,000, as lower bounds | 24 / 1,171 |
| Limit, from probes on the idle machines, at the start | **10.0 / 26** | The same | The same |
| Echo; read; sync | 4.2 / 16; 0.29 / 3.0; 0.59 / 5.6 | | |
| Limit, from probes beside the load | 9.6 / 34 | 14 / 65 | 16 / 78 |
| Wait over the first limit | **1.6 / 3.5 and 6.8 times** | Unbounded | 2.4 / 46 times |
| **Phases of a request** | | | |
| Before it is sent; in flight | Not recorded by minute | Over all ten minutes: 4.5 / 143,000; 52 / 375 | 0.11 / 1,036; 22 / 156 |
| · Lookup on the entry node | 0.49 / 9.8 | 1.2 / 142 | 0.14 / 7.0 |
| · Until it is forwarded | 0.08 / 1.6 | 0.10 / 4.3 | 0.11 / 2.1 |
| · Round trip to the leader | 8.7 / 44 | 35 / 228 | 14 / 71 |
| · · Prefetch | 0.08 / 4.0 | 0.60 / 146 | 0.09 / 5.4 |
| · · Waiting for a batch | 0.33 / 2.0 | 0.43 / 12 | 0.27 / 2.8 |
| · · Evaluation | 0.16 / 1.3 | 0.23 / 6.2 | 0.19 / 1.9 |
| · · Replication | 4.8 / 15 | 15 / 87 | 7.7 / 40 |
| · · · One WAL sync | 0.43 / 6.0 | 0.87 / 36 | 0.45 / 10 |
| **Phases of the machines:** three of five; four; the last | | | |
| Offline build | 226; 242; 277 s | | |
| Start until ready, which now includes the filters | 3.6; 6.0; 7.5 s | | |
| Restart of a killed leader, four times | | 2.7, 4.1, 4.8 and 5.5 s | |
| Rebuild: copy; own hash; voters' hashes; ready | | 2.3; 4.7; 13.9; **14.8 minutes** | |
| **Processor time, %:** leader; followers; generator | | Without the wiped node | |
| Computing | 38; 27-33; 14 | 50; 22-49; 11 | 37; 18-22; 13 |
| Sending and receiving: the kernel's network code | 3; 2-3; 4 | 3; 2-3; 3 | 3; 2-3; 4 |
| The machines' network tunnel | 7; 5-7; 9 | 6; 3-6; 7 | 7; 4-7; 9 |
| Disk: the kernel's file and block code | 4; 4-5; 0 | 5; 2-6; 0 | 3; 2; 0 |
| Scheduling, kernel threads and the recorder | 8; 6-7; 10 | 6; 4-6; 9 | 8; 7-8; 8 |
| Waiting for the disk, with nothing to run | 1; 1-2; 0 | 2; 2-3; 0 | 2; 1-2; 0 |
| Waiting for the hypervisor (steal time) | 4; **3-31**; 4 | 10; **2-57**; 22 | 9; **8-52**; 5 |
| Waiting for a message, with nothing to run | 36; 20-50; 58 | 17; 8-42; 48 | 31; 14-52; 61 |
| Cores that a node uses: leader; followers | 3.5; 2.7-3.3 | 4.7; 2.6-4.7 | 3.5; 2.0-2.3 |
| Cores' worth of its threads in the run queue | 1.7; 0.6-3.1 | 4.0; 0.8-4.5 | 1.9; 0.3-2.5 |
| Device reads per second and node | 6,900-7,400 | 3,700-23,400 | Under 500 |
| **A follower's CPU time, %** | | | |
| Lookups | 18-21 | 11-24 | |
| Client port, peers, loop, WAL and apply | 31-40 | 24-31 | |
| Background work | 28-36 | 44-52 | |

The emulation was not recorded again, so its column in 320 is that of c0ba7793. [365](365-figures-of-release-0.3.0.md) has this build's waits there: p99s of 16.6 and 16.8, or four times the limit of 320, on a machine on which release 0.2.0 was slower too.

**The first column is the first measurement of the steady state at this size.** The nodes read the device 1.2 times per handoff, with the gets and the background work, which confirms the emulation's count.
It is no gain over 320: the machines were calmer, and the fingerprints loaded. **The ratio of 1.25 to a small state is still unmeasured.** The small state was the slower one, because three of its nodes lost 23 to 52% of their time.

## Why the last ones were last

**They were the terminals of one slow machine.** Node 2 lost 16% of its time at the start of the run, 43% after two minutes, and 51 to 61% from the wipe on. The p99 of the first two minutes rose with it, from 56 to 174 per median second.
In those minutes a lookup took 2.9 on average there, and 0.4 to 1.1 on the other followers. The per-terminal waits were not recorded, so this attribution rests on the nodes' stages.

After the wipe, node 2 had a quarter of the terminals. In the last two minutes its lookups took 50 and its round trips 93, which together exceed the 133 at which a terminal is saturated. The slowest 1% of the run waited 147 s in their terminals, and 155 in flight.
No attempt reached its timeout for that, so [the terminals stayed](../bugs/slow_follower_keeps_its_terminals.md). While their backlog drained, the leader even transferred the leadership to that node.

Three nodes had also been restarted by then. These disks had space for only 1.0 to 1.6 GiB of fingerprint files, which were loaded within 9 to 35 s, so those nodes read twice per handoff again.
Node 2 was also the last builder, with 16% of steal time against 1 to 5%. The rebuilt node waited for the voters' hashes for 9 of its 15 minutes. The load ended 7 minutes after the wipe, and the hashes then ran at about 400 MB/s.

## What stands in the way of twice the limit

Without a fault, the median is within twice the limit on these machines, where the network is most of it. The p99 is not, and on one idle host neither is.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| One slow node decides the p99, since a fifth of the terminals enter there and stay | The section above. The majority's replication took 15 / 87 while that node's terminals waited minutes | A node that is behind in its lookups or its loop sends terminals away, and placement avoids it |
| Each stage waits for a processor | In the emulation, threads spend 60 to 90% as long in the run queue as on a processor. A lookup takes 0.59 for a read of 0.26, and replication 1.3 for a sync of 0.59 | Fewer wake-ups per commit, and less background work, which is a fifth to a half of a follower's CPU time ([335](335-the-cpu-time-by-cause.md)) |
| A commit has more steps than the limit counts | In the emulation, the wait for a batch, the evaluation and the third round trip take about 1.4 at the median. Twice the limit allows 1.7 above it, and the wait is 3.3 above | Terminals that write at the leader, which would move their lookups to its disk again. Smaller batches cost CPU time ([128](128-latency-before-cpu-time.md)) |
| Stalls come in bursts | In the emulation, a tenth of the intervals hold 76% of the slowest 1%. The median interval still has a p99 of 10.3, against an aim of 8.4 | Documents outside the log, and a leader that allocates less ([240](240-what-the-slowest-commits-wait-for.md)). That alone does not suffice |
| Eight cores leave no headroom for a rebuild | Both runs with a wipe fell behind ([321](321-where-the-full-size-breaks.md)), though both had a machine with over 50% of steal time | More cores, or a confirmation that does not hash 200 GB on the serving nodes |
| These machines cannot show a p99 | An idle echo has a p99 of 11 to 16, and in every run some machine lost a third of its time or more for a while | Dedicated cores and a real network |
