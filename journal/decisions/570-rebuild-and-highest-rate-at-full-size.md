

## The answers

**Both targets are missed.** The cluster saturates at about 46,000 handoffs a second, against 41,000 for release 0.3.0. The wiped node did not serve within the 22 minutes that it had, and the rate was not held.
The build is e780455b. Every figure is from **one run**, on machines whose steal time changed between 0 and 59% within minutes, so differences of a tenth prove nothing. Times are in ms.

**The runs for the rate and the slow follower passed every check.** Five replicas held exactly the 30,757,816 acknowledged transactions, with one hash over all rows, and the attestations matched the archive.

**The run with the wipe lacks two checks, so it is no valid result, and its figures are only observations.** Its answers and attestations passed. The four remaining nodes passed their audits, and had equal transactions, files and rows. The wiped node had nothing to verify.
The checksum of their 43,710,418 transactions was not compared with the answers, because I returned the machines without the second generator's result file.
The other loads acknowledged 42,062,727, and that generator printed 1,582,551 for its window. The remaining 65,140 fit its warm-up of 8.2 s, for which about 65,170 are expected, but that cannot exclude a small loss.

The state had 179 runs and padded values, and old tables were evicted from the page cache ([270](270-five-nodes-at-full-size.md#what-the-runs-do-not-show)). The first snapshot's upload and state hash ran beside every load, as in 322. The attempt timeout was 3 s, and 2,000 gets a second ran too.

## The highest rate

Three generators with 16,200 terminals raised the rate beyond saturation within 105 to 135 s. A row describes 45 to 75 s of the plateau. The generators were 42 to 67% idle. The runs followed one another on the same machines and data.

| Build | Fingerprints, of about 7.6 GiB | Committed per second | Steal time, %: leader; followers | Cores of the leader | CPU per handoff, µs |
|---|---|---|---|---|---|
| 0.3.0 | 7.4 to 8.0 | **41,100** | 9; 4 to 19 | 5.1 | 489 |
| e780455b, directly after a restart | 2.0 to 2.8 | **47,100** | 9; 3 to 15 | 4.8 | 489 |
| e780455b | 7.1 to 7.5 | **46,200** | 2; 10 to 32 | 5.2 | 462 |
| The same, offered a constant 40,500 by 12,000 terminals | 7.4 to 8.3 | 22,200 for 30 s, and then 37,400 | 50, and then 3; up to 52 | 3.1, and then 5.4 | 716, and then 543 |

These are rates of an overload, with waits of seconds. **No rate above 30,000 was shown to hold with short waits,** because the run of the last row met three or four machines with a steal time of 20 to 52%.

**The leader's processors are the limit.** In the third row its machine spent 60% on computing, 7% on the network tunnel and 2% in steal time, and 3.6 cores' worth of its threads waited in the run queue.
No saturated machine was less than about 10 to 17% idle, and no node used more than 5.5 of its 8 cores. [320](320-where-the-time-goes.md) saw that too, and the cause is unknown.

| Third row | Leader | Followers |
|---|---|---|
| CPU time, %: lookups | 24 | 20 to 26 |
| Client port, peers, loop, WAL and apply | 37 | 30 to 33 |
| Compaction, flush, archive, scrub and state hash | 26 | 30 to 36 |
| Mean stages | Prefetch 40, waiting for a batch 73, evaluation 4, replication 39 | Lookup 4 to 27, round trip 201 to 222 |
| Device reads per second | 12,200, of 0.45 each | 10,000 to 12,500 |

The leader spends 112 µs per handoff, and 60,000 a second on 5.2 cores allow 87. It still served 8,400 requests a second of its own terminals. Fingerprints saved about a third of the device reads, and showed no gain in the rate.

## The wiped node

One generator with 4,000 terminals offered 30,000 handoffs a second for 21 minutes, and node 1 was wiped after the first. The nodes had 6.2 to 6.5 GiB of fingerprints then, and all of them 11 minutes later. Their WAL was on a loop device, to save space.

| Minutes after the wipe | The rebuild | Leader | Committed per second | Steal time, %: generator; nodes |
|---|---|---|---|---|
| Before | | | 29,700, with waits of 20 / 160 | Not computed; 1 to 24 |
| 0 to 1.6 | Copy | 2, then 3 | 29,600, with 94 / 1,286 in the first minute | About 6; 2 to 18 |
| 1.6 to 4.5 | The copy of 15 GiB ends at 3.3 | 3, then 4 | **25,000** | 39 to 54; 2 to 13 |
| 4.5 to 6.2 | The node's own hash. A second generator adds 8,000 a second | 4 | 28,900 | 35 to 43; 0 to 33 |
| 6.2 to 8.0 | That hash ends at 7.2. The second generator continues | 2 | **37,700** | 53; 0 to 26 |
| 8.0 to 12.4 | It waits for the voters | 2 | 28,400, and 35,200 while the first generator recovered | 20 to 54; 1 to 27 |
| 13.2 to 13.9 | **The peers have only 2 GiB of disk left, and end their leases** | 3, then 4 | 29,600 | About 20; 1 to 13 |
| 15.5 | The node has begun a second copy beside the first, and its disk is full | 4 | 32,100 until the end | Not computed; 0 to 17 |

Every request was answered in the end, but the waits of the whole run were 2,073 / 140,509. The generator's steal time explains part of that: at 4 minutes a request took about 160, of which 70 to 114 passed inside a node. The second generator was added to separate the two causes, and it deepened the backlog.

| Obstacle | Measurement | What might remove it |
|---|---|---|
| **The voters hash below the rate of [521](521-a-deadline-for-a-rebuild.md)** | Nodes 3 and 4 hashed 190 and 105 MB/s over 13 minutes, against a planned 243, including about 12 MB/s for other work. They had about 150 and 88 of 200 GB when the leases ended. By extrapolation, the slower one needs **over 30 minutes** | A cheaper hash, or more than four workers. In 16 goroutine dumps, no worker waited for the rebuild's limiter |
| The hashing voters have no spare processor | They used 5.0 and 4.6 cores, of which 33 and 25% were hashes and the archive, with 3.3 and 3.9 in the run queue. Node 5, which did not hash, used 2.9 | Fewer terminals on those voters, or a change to a faster voter |
| **The leadership moves to hashing voters** | Four of five transfers chose one. The rate rose from 28,900 to 37,700 when node 2 took over from node 4, while node 4's steal time also fell | Placement that avoids a voter with a rebuild's hash |
| These disks hold 13 minutes of leases | 3.1 GB for the rebuild and 1.6 GB for state hashes, on a disk of 1.6 times the state. The guide requires 3.5 times | Larger disks. This is a limit of the experiment |

Four nodes thus can commit more than 30,000 a second during a rebuild, but not under every leader. In 321 they committed at most 32,400.

## A follower with less CPU time

At 30,000 a second from 4,000 terminals, node 5 was confined to four cores for 35 s, and then to two for 40 s. Its machine had 16 to 39% of steal time, and another follower's up to 50%.
**It did not shed its terminals, and the rate fell** to 27,900 and then 26,400. It kept 800 of 842 connections, and answered 4,200 requests a second instead of 6,400.
Its round trip took 117 against its peers' 61 to 76, and it never reported itself as slow ([490](490-a-slow-node-by-its-result.md)). A terminal is saturated at 133, so a ratio below two suffices for a backlog when the whole cluster is that slow.

## Mistakes and cost

- **Selecting machines failed again.** I replaced or discarded nine with much steal time. The first generator had 1.5% in that test, and 30% over its run.
- I expected the disks to last about 17 minutes, and overlooked that a node ends its leases with 2 GiB left.
- The load can now be divided into partitions of the keys, so that several generators and runs share one state and one check.
- `load` waits without a timeout until all nodes are ready, and my script copied a result only after that. Compare before returning the machines.
- The machines cost about 117 core-hours.
