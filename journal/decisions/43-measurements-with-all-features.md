# 43. Measurements with all features

The question: did TLS, principals, watches, archiving, membership, the light-load mode and the record salt cost speed? All runs are
`ledgerkv bench --local` at 30,000 tx/s unless stated, and passed their checks. Cells are p50 / p99 / p99.9 in ms, in the order of execution.

## Isolated 32 vCPU machine, alternating with `baseline`

| Flags | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `--duration 60s` | f363bea | 2.43 / 7.97 / 36.4 | 2.45 / 8.64 / 28.7 | 2.40 / 8.06 / 42.0 |
| | baseline | 5.66 / 25.7 / 45.8 | 4.77 / 19.8 / 60.7 | 3.92 / 18.4 / 53.3 |
| `--duration 12s --warmup 2s --fault leader-kill` | f363bea | 2.29 / 6.88 / 19.3, gap 5.9 | 2.32 / 8.06 / 26.2, gap 10.4 | 2.38 / 8.70 / 27.5, gap 11.3 |
| | baseline | 4.48 / 62.2 / 87.0, gap 63.1 | 4.42 / 64.5 / 95.7, gap 68.1 | 4.22 / 52.5 / 75.8, gap 60.9 |
| `--duration 5s --warmup 2s --rate 0` | f363bea | 137,222/s, 125.8 µs | 138,408/s, 125.0 µs | 139,041/s, 125.3 µs |
| | baseline | 71,321/s, 260 µs | 72,907/s, 255 µs | 74,913/s, 250 µs |
| `--duration 20s --warmup 3s --tls` | f363bea | 2.54 / 6.30 / 9.3 | 2.40 / 6.33 / 48.1 | 2.50 / 5.54 / 17.4 |

The baseline's first two runs waited 138 and 58 s for the hypervisor, and all others at most 12 s, so its third run is the fair one.
Each build ran its own generator, because the salt changed the ledger format. Part of the gain may therefore be the generator's.

## The development machine, otherwise idle, with busy neighbours

| Flags | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `--duration 10s --warmup 3s` | 9b78133 | 2.32 / 7.17 / 20.0 | 2.10 / 4.86 / 10.5 | 2.16 / 5.12 / 8.3 |
| | b4c92e9, before the features | 2.22 / 5.12 / 10.2 | 2.14 / 4.48 / 13.2 | 2.30 / 5.28 / 8.9 |
| | baseline | 3.29 / 11.4 / 17.4 | 3.55 / 12.5 / 20.2 | 3.44 / 12.7 / 18.6 |
| `--duration 20s` | 9b78133 | 2.33 / 8.19 / 12.4 | 2.42 / 8.06 / 11.9 | 2.19 / 5.79 / 43.0 |
| `--duration 20s --tls` | 9b78133 | 3.50 / 17.2 / 36.9 | 2.75 / 7.81 / 11.6 | 2.38 / 5.98 / 9.9 |
| `--duration 60s` | 413629f | 2.43 / 10.6 / 19.7 | | |

The features cost no measurable latency. CPU per transaction rose from 375 to 405 µs; journal 33 traded some of that for its p50.
The single runs with watchers, history, archive, restarts and a rebuild are in docs/performance.md, and were taken here.

## Short runs flatter the tail

**Wrong guess:** that 10 s runs describe the steady state. The p99 is 5 ms over 10 s and 8 ms over 60 s, and the p99.9 triples. With 8 million
keys, just after their load, it was 33 ms. Over ten minutes (`soak --fault none`) the p99 of each minute was 20 to 59 ms, but the hypervisor took
10 to 23% of the CPU time when sampled, so that run shows only that no election happens under such delays.

During it the disk's writes alternated between about 200 and 450-600 MB/s. Flush points are equal on all replicas, so all five reach the
compaction threshold at once, and no majority is ever free of it. That is a hypothesis. The experiment to run next is a threshold that differs by node.

## Runs that gave no result

The failed chaos run of journal 12 left 55 GB behind, and the two runs after it filled the disk: commit latency during a backup, and one node with 15 GB. In both the nodes
stopped serving with "disk is full", as documented. Neither was repeated.
