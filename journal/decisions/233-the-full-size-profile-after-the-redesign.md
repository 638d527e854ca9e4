# The full-size profile after the redesign

`ledgerkv bench --local --profile full-size --real-disk leader --keys 16000000 --duration 30s` ran on an otherwise idle 32 vCPU AMD EPYC virtual machine. The benchmark of commit fce14640 drove
release 0.2.0 and that commit alternately. Every run is listed, in order. Times are in ms, and CPU times in µs per handoff.

**Each build has only one valid run.** The host was oversubscribed during the second pair, and no time remained for the third. The difference in p99 may therefore be noise.

| Measure | 0.2.0 | fce14640 | 0.2.0, invalid | fce14640, invalid |
|---|---|---|---|---|
| Steal time | 0.1% | 0.2% | 32.4% | 26.9% |
| Settled after, s | 23 | 28 | 99 | 74 |
| Committed per second | 29,732 | 29,689 | 13,746 | 29,593 |
| p50 / p99 / p99.9 | 5.73 / 19.58 / 32.77 | 5.21 / 16.38 / 35.84 | 14,942 / 24,510 / 26,345 | 145 / 2,490 / 3,637 |
| p99 of the worst 10 s | 23.17 | 17.92 | 25,428 | 3,015 |
| Longest commit gap | 14.0 | 12.8 | 155 | 45 |
| CPU of all nodes | 524 | 519 | 788 | 448 |
| CPU of nodes 1 (the leader) to 5 | 233, 71, 72, 72, 77 | 137, 109, 92, 90, 91 | 234, 142, 139, 141, 131 | 104, 92, 86, 83, 83 |
| Device reads for lookups per handoff: leader; each follower | 1.42; 0.01 | 0.21; 0.20-0.21 | 1.47; 0.02-0.04 | 0.23; 0.21-0.22 |
| Hit rate: leader; followers | 31%; 12-14% | 50%; 49-51% | 30%; 9-16% | 50%; 48-50% |
| Reads per second on the busiest disk | 44,823 | 7,722 | 20,936 | 7,684 |
| Bytes written per handoff and replica | 2,826 | 2,404 | 2,896 | 2,008 |
| Of which WAL, ledger, delta, compaction, archive | 719, 537, 460, 682, 428 | 593, 541, 415, 635, 219 | 682, 591, 553, 744, 326 | 543, 527, 383, 392, 163 |
| Peak resident memory, of 2,233 MiB | 1,488 | 1,683 | 1,698 | 1,862 |
| Real disk: read; sync, p50 / p99 | 0.18 / 1.21; 0.59 / 2.42 | 0.16 / 0.67; 0.49 / 1.38 | 0.71 / 8.26; 2.30 / 14.91 | 0.53 / 5.63; 1.71 / 9.41 |
| Emulated disk 3 | 0.28 / 2.02; 0.92 / 4.25 | 0.28 / 1.70; 0.73 / 3.01 | 2.11 / 16.19; 5.21 / 28.41 | 1.90 / 11.58; 4.48 / 20.35 |

No run had an election. In the invalid run of 0.2.0, the generator lagged by 16.06 at p99, the scan read 17,167 of 50,000 keys a second, and 319,406 of 958,198 requests were never sent.
In that of fce14640, the generator lagged by 7.10 and the scan read 28,000 keys a second. The archive's peak lag in the valid run of fce14640 was 9.0 s, including the load.

## Stages

Each cell has the mean, the p99 and the p99.9.

| Stage | 0.2.0 | fce14640 | 0.2.0, invalid | fce14640, invalid |
|---|---|---|---|---|
| `lookup` | | 0.70 / 2.86 / 4.99 | | 7.35 / 46 / 82 |
| `forward` | 0.10 / 0.98 / 1.94 | 0.05 / 0.90 / 1.86 | 0.68 / 7.06 / 31 | 0.34 / 3.44 / 11 |
| `prefetch` | 1.48 / 9.01 / 18.26 | 0.22 / 2.12 / 4.87 | 93 / 366 / 937 | 11 / 91 / 182 |
| `batching` | 0.87 / 2.26 / 4.09 | 0.80 / 2.65 / 4.78 | 2.44 / 38 / 87 | 4.07 / 42 / 118 |
| `evaluation` | 0.26 / 1.55 / 2.73 | 0.35 / 1.85 / 3.69 | 1.12 / 17 / 48 | 1.68 / 19 / 46 |
| `wal_sync` | 0.92 / 4.48 / 9.39 | 0.79 / 3.47 / 6.37 | 10 / 50 / 99 | 8.58 / 46 / 50 |
| `replication` | 1.55 / 4.83 / 9.47 | 1.47 / 4.80 / 9.34 | 27 / 96 / 196 | 24 / 76 / 98 |
| `round_trip` | 4.68 / 17.03 / 24.36 | 3.46 / 9.83 / 18.57 | 131 / 857 / 986 | 52 / 226 / 677 |
| `apply` | 0.67 / 4.85 / 9.99 | 0.68 / 4.65 / 11.82 | 8.24 / 99 / 239 | 15 / 137 / 240 |

The largest stage of a commit was `prefetch`, and is now `replication`. That includes a follower's sync on an emulated disk, whose p99 is twice that of the real one.
The p99 of `round_trip` fell by 7.2, but that of the wait by only 3.2. The new `lookup` stage probably explains a part of the difference. Stages are not counted per request, so their percentiles do not add up, and the rest was not examined.
The leader's CPU time moved to the followers, and the total did not fall.

## Not run

Faults, the shared disk, a follower on the real disk and a run of ten minutes have no timing with this commit. Neither have the standby at 30,000 handoffs a second and the audits on an idle machine.
