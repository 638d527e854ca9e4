# The soak failed on growing disk use

A model tester found this on commit 1ef112a with `ledgerkv soak --duration 10m30s`. There is no case script.

**How it showed.** From the second quarter to the last, each node's disk use rose by about 2.6 GiB, the archive's by 3.1 GiB, and the p99 from 36 to 178 ms. The reported archive lag was the whole duration.

| Symptom | Cause | Fix |
|---|---|---|
| The nodes' disks | A delta is created with one extension and, since a base links it, removed as a table. New deltas never took those files from `trash/`, and removed tables waited without limit while any table was being created. The pool therefore rose to its 3 GiB, over the very minutes that the soak compares | A removed file waits for a minute at most, and the newest is reused first. Its name holds the time of its removal, so that restarts do not extend the wait |
| The archive | The soak deleted each chunk under its name in layout 1, which succeeds for an absent object. It reported 35 discarded chunks, and had deleted 3 | `DiscardChunk` looks the object up |
| The lag | The soak's `accept_loss_through` raises an alarm, with which a node rightly reports `restorable_version` 0 | The meter lists the archive instead |

**Measured.** One node took 10 MB/s of values on a shared machine. After successive bases, `trash/` held 994, 1,917, 2,990 and 3,993 MiB before the fix,
and 951, 1,812, 2,147, 2,325, 2,366, 2,475 and 2,555 MiB with it.
A soak of five minutes at 3,000 tx/s then exited 0, with a peak lag of 3.3 s and about 60 to 80 MiB of archived chunks.

**Not shown.** That machine could not carry 30,000 tx/s, so the soak was not repeated at a size that applies its growth limits, and the cause of the p99 is not established.
It may be the same: while the pool filled, no table was freed, and in the last quarter the whole excess was. That work now starts a minute after the first base expires.

**At full size.** Commit 6982fb6a ran `ledgerkv soak --duration 10m30s` once on an otherwise idle 32 vCPU machine: 18.7 million commits under 210 faults, with every check of answers and files passed.
Memory, descriptors and disk use stayed within their limits. The command still exited 1: from the second quarter to the last, the p50 rose from 5.6 to 9.7 ms (limit 9.4) and the p99 from 77 to 293 ms (limit 117).
The p99 of single minutes fell from 291 ms in the first to 67 ms in the eighth, and was 553 ms in the ninth and 133 ms in the tenth. The pool is therefore not the whole cause. Disk and host waits were not sampled, and the logs were not kept.

A second such run kept the latency limits, but one node's disk use rose from 3,556 to 4,935 MiB (limit 4,779). Total disk use rose until the seventh minute, so the second quarter of so short a run precedes its level.

**For 20 minutes.** Commit 4b761d74 passed every check and limit: 35.6 million commits under 400 faults, at 29,694 a second. Disk use stayed between 21 and 27 GiB from the fifth minute on. This time the host was sampled each minute:

| Minutes | CPU time that the host withheld | Mean wait of a disk write | p99 of single minutes |
|---|---|---|---|
| 1 to 3 | 1.6 to 6.3% | 0.22 to 0.41 ms | 60 to 71 ms |
| 4 to 7 | 0.1 to 0.6% | 0.23 to 0.26 ms | 25 to 84 ms |
| 8 to 13 | 6 to 27% | 0.36 to 1.11 ms | 268 to 4,620 ms |
| 14 to 20 | 0.2 to 1.4% | 0.24 to 0.32 ms | 34 to 113 ms |

The p99 thus followed the host, and not the age of the cluster. That is a correlation in one run, and it does not explain why the eighth minute was the worst; the longest gap between commits was 0.5 s.
The disturbance also fell into the second quarter, and raised the limit of the p99 to 4.5 s, so that check says little. The last quarter's 57 ms lies within the range of minutes 4 to 7.

**Tests.** `trash/TestExcessOfRemovedTablesDoesNotAccumulate`, `bench/TestArchiveEndIsFoundAndChunksOfBothLayoutsAreDiscarded`, and two mutations. The soak's limits are unchanged.

**Cost.** A store whose bases are over a minute apart reuses fewer tables.
