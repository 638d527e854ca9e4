# 19. Measurements

## The baseline

Tag `baseline`, commit be49e7102653d8626e2a661cf2f23ca6c3981fd9, with its own generator, on a 32 vCPU AMD EPYC virtual machine
with a shared host. Both runs lasted 60 s, had no unknown or unsent request, and passed every check.

| Command | Committed/s | p50 ms | p99 ms | p99.9 ms | Commit gap ms | CPU µs |
|---|---|---|---|---|---|---|
| `ledgerkv bench --local` | 29,752 | 4.48 | 18.56 | 37.63 | longest 27.4 | 468 |
| the same with `--fault leader-kill` (20 kills) | 29,689 | 4.38 | 100.86 | 152.57 | median 73.8, worst 104.9 | 426 |

One handoff in a hundred is stale and refused, so 30,000 offered is 29,700 committed.

## Alternating runs

Commit c53033c (`new`) and the baseline, both driven by the new generator, in the order run. `--binary`, `--local` and
`--warmup 3s` are omitted. Nothing else was meant to run, but a client test suite may have overlapped for a few seconds.

```text
baseline [--duration 10s] writes 29685 committed/s; 296772 committed, 2994 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.93 p90 5.09 p99 10.81 p99.9 17.79 max 28.16 ms; commit gap longest 8.5 ms; 1 terms, 0 elections; node CPU 503.4 µs ; memory 431 MiB peak resident, largest node; checks passed
baseline [--duration 10s --fault leader-kill] writes 29728 committed/s; 297305 committed, 2937 refused, 0 unknown, 0 unsent, 3200 retries; write wait p50 3.52 p90 8.03 p99 67.58 p99.9 125.44 max 168.80 ms; commit gap longest 67.2 ms; 4 terms, 3 elections; faults 3 injected; gap median 66.0 ms, worst 67.2 ms; node CPU 500.8 µs ; memory 392 MiB peak resident, largest node; checks passed
baseline [--duration 5s --rate 0] writes 70605 committed/s; 353025 committed, 3571 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 55.81 p90 73.73 p99 90.11 p99.9 113.15 max 210.02 ms; commit gap longest 14.7 ms; 1 terms, 0 elections; node CPU 278.0 µs ; memory 545 MiB peak resident, largest node; checks passed
new [--duration 10s] writes 29757 committed/s; 297581 committed, 2985 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.00 p90 2.94 p99 4.74 p99.9 9.54 max 13.97 ms; commit gap longest 2.4 ms; 1 terms, 0 elections; node CPU 375.7 µs ; memory 671 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-kill] writes 29809 committed/s; 298063 committed, 2923 refused, 0 unknown, 0 unsent, 3200 retries; write wait p50 1.99 p90 2.93 p99 12.22 p99.9 33.53 max 54.24 ms; commit gap longest 28.5 ms; 4 terms, 3 elections; faults 3 injected; gap median 24.6 ms, worst 28.5 ms; node CPU 346.8 µs ; memory 615 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0] writes 118523 committed/s; 592607 committed, 5932 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 32.77 p90 40.19 p99 48.38 p99.9 54.02 max 63.31 ms; commit gap longest 7.7 ms; 1 terms, 0 elections; node CPU 151.4 µs ; memory 696 MiB peak resident, largest node; checks passed
baseline [--duration 10s] writes 29694 committed/s; 296940 committed, 2966 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.72 p90 4.45 p99 9.28 p99.9 14.21 max 174.82 ms; commit gap longest 5.1 ms; 1 terms, 0 elections; node CPU 485.2 µs ; memory 437 MiB peak resident, largest node; checks passed
baseline [--duration 10s --fault leader-kill] writes 29780 committed/s; 297763 committed, 3086 refused, 0 unknown, 0 unsent, 2000 retries; write wait p50 3.21 p90 8.26 p99 69.12 p99.9 116.22 max 159.99 ms; commit gap longest 71.7 ms; 4 terms, 3 elections; faults 3 injected; gap median 64.2 ms, worst 71.7 ms; node CPU 494.8 µs ; memory 373 MiB peak resident, largest node; checks passed
baseline [--duration 5s --rate 0] writes 73503 committed/s; 367533 committed, 3712 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 52.99 p90 71.17 p99 90.62 p99.9 121.34 max 127.75 ms; commit gap longest 18.7 ms; 1 terms, 0 elections; node CPU 267.1 µs ; memory 580 MiB peak resident, largest node; checks passed
new [--duration 10s] writes 29727 committed/s; 297270 committed, 3043 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 1.94 p90 2.81 p99 4.64 p99.9 9.54 max 13.73 ms; commit gap longest 8.0 ms; 1 terms, 0 elections; node CPU 366.2 µs ; memory 653 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-kill] writes 29728 committed/s; 297306 committed, 2958 refused, 0 unknown, 0 unsent, 3200 retries; write wait p50 2.13 p90 3.33 p99 17.54 p99.9 40.19 max 58.65 ms; commit gap longest 31.4 ms; 4 terms, 3 elections; faults 3 injected; gap median 26.7 ms, worst 31.4 ms; node CPU 356.0 µs ; memory 655 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0] writes 122817 committed/s; 614091 committed, 6198 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 31.87 p90 38.66 p99 47.36 p99.9 56.83 max 69.35 ms; commit gap longest 5.5 ms; 1 terms, 0 elections; node CPU 144.3 µs ; memory 744 MiB peak resident, largest node; checks passed
baseline [--duration 10s] writes 29689 committed/s; 296874 committed, 3025 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 3.06 p90 6.01 p99 11.97 p99.9 18.05 max 30.36 ms; commit gap longest 6.6 ms; 1 terms, 0 elections; node CPU 506.9 µs ; memory 435 MiB peak resident, largest node; checks passed
baseline [--duration 10s --fault leader-kill] writes 29697 committed/s; 296931 committed, 3005 refused, 0 unknown, 0 unsent, 2000 retries; write wait p50 2.96 p90 6.97 p99 66.56 p99.9 101.89 max 146.16 ms; commit gap longest 74.0 ms; 4 terms, 3 elections; faults 3 injected; gap median 72.5 ms, worst 74.0 ms; node CPU 481.8 µs ; memory 416 MiB peak resident, largest node; checks passed
baseline [--duration 5s --rate 0] writes 71394 committed/s; 356957 committed, 3774 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 53.76 p90 75.26 p99 97.79 p99.9 112.13 max 132.89 ms; commit gap longest 13.1 ms; 1 terms, 0 elections; node CPU 269.3 µs ; memory 512 MiB peak resident, largest node; checks passed
new [--duration 10s] writes 29728 committed/s; 297311 committed, 2977 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.11 p90 2.99 p99 4.83 p99.9 7.97 max 12.83 ms; commit gap longest 5.0 ms; 1 terms, 0 elections; node CPU 381.5 µs ; memory 610 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-kill] writes 29619 committed/s; 296198 committed, 3026 refused, 0 unknown, 0 unsent, 3200 retries; write wait p50 2.17 p90 3.26 p99 19.58 p99.9 43.77 max 68.85 ms; commit gap longest 33.6 ms; 4 terms, 3 elections; faults 3 injected; gap median 29.2 ms, worst 33.6 ms; node CPU 364.7 µs ; memory 678 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0] writes 111181 committed/s; 555907 committed, 5645 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 35.07 p90 43.01 p99 53.76 p99.9 64.00 max 76.79 ms; commit gap longest 5.4 ms; 1 terms, 0 elections; node CPU 163.7 µs ; memory 762 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-term] writes 29773 committed/s; 297695 committed, 3060 refused, 0 unknown, 0 unsent, 2000 retries; write wait p50 2.02 p90 2.94 p99 6.21 p99.9 30.72 max 43.58 ms; commit gap longest 20.8 ms; 4 terms, 3 elections; faults 3 injected; gap median 8.0 ms, worst 20.8 ms; node CPU 369.7 µs ; memory 677 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-pause --driver client] writes 29655 committed/s; 296488 committed, 3014 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.32 p90 4.16 p99 100.35 p99.9 150.53 max 229.04 ms; commit gap longest 98.0 ms; 4 terms, 3 elections; faults 3 injected; gap median 96.1 ms, worst 98.0 ms; node CPU 369.0 µs ; memory 677 MiB peak resident, largest node; checks passed
new [--duration 10s --fault leader-pause] writes 29727 committed/s; 297241 committed, 2987 refused, 0 unknown, 0 unsent, 1995 retries; write wait p50 1.97 p90 3.12 p99 239.62 p99.9 305.15 max 312.08 ms; commit gap longest 95.2 ms; 4 terms, 4 elections; faults 3 injected; gap median 70.9 ms, worst 95.2 ms; node CPU 349.9 µs ; memory 663 MiB peak resident, largest node; checks passed
etcd [--rate 0 --duration 8s] target etcd 3.7.4, 5 local members, 4 gRPC connections each, election timeout 1s, attempt timeout 5s, fault none; load handoff, 4000 terminals, closed loop, 8s after 2s of excluded warm-up, seed 4212866310; writes 19872 committed/s; 158975 committed, 1547 refused, 0 unknown, 0 unsent, 193311 retries; write wait p50 182.27 p90 266.24 p99 454.65 p99.9 2277.38 max 2441.64 ms; commit gap longest 7.3 ms; 1 terms, 0 elections; node CPU 845.9 µs ; memory 1461 MiB peak resident, largest node; generator 263.6 µs CPU ; checks passed: answers, final state, equal replicas
etcd [--rate 4000 --duration 12s --fault leader-kill] writes 3945 committed/s; 47322 committed, 446 refused, 0 unknown, 0 unsent, 7131 retries; write wait p50 3.31 p90 6.56 p99 319.49 p99.9 432.13 max 467.14 ms; commit gap longest 213.8 ms; 5 terms, 4 elections; faults 4 injected; gap median 204.5 ms, worst 213.8 ms; node CPU 2022.4 µs ; memory 663 MiB peak resident, largest node; generator 599.0 µs CPU ; send lag p50 0.07 p90 0.19 p99 0.35 p99.9 1.93 max 5.95 ms; checks passed: answers, final state, equal replicas
new [--duration 5s --rate 100000] writes 96820 committed/s; 494337 committed, 5047 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 26.37 p90 95.23 p99 214.01 p99.9 337.92 max 538.61 ms; commit gap longest 7.4 ms; 1 terms, 0 elections; node CPU 186.5 µs ; memory 686 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0 --workload get] reads 305163 answered/s; 1525816 answered, 0 unknown, 0 unsent, 0 retries; read wait p50 12.54 p90 18.18 p99 26.75 p99.9 49.41 max 72.57 ms; node CPU 56.6 µs per read, all nodes together; memory 665 MiB peak resident, largest node; checks passed
new [--duration 5s --read-rate 50000] writes 29680 committed/s; 148449 committed, 1528 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 2.88 p90 4.74 p99 8.32 p99.9 12.93 max 22.68 ms; commit gap longest 4.7 ms; 1 terms, 0 elections; reads 50039 answered/s; 250326 answered, 0 unknown, 0 unsent, 0 retries; read wait p50 2.03 p90 3.76 p99 7.26 p99.9 12.10 max 39.57 ms; node CPU 547.0 µs ; memory 713 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0 --workload hot-key] writes 214833 committed/s; 1074166 committed, 0 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 17.54 p90 26.24 p99 41.98 p99.9 58.11 max 66.11 ms; commit gap longest 17.6 ms; 1 terms, 0 elections; node CPU 81.2 µs ; memory 433 MiB peak resident, largest node; checks passed
new [--duration 5s --rate 0 --workload handoff-stream --pipeline 1024] writes 139418 committed/s; 697070 committed, 7106 refused, 0 unknown, 0 unsent, 0 retries; write wait p50 146.43 p90 161.79 p99 176.13 p99.9 183.29 max 191.13 ms; commit gap longest 28.0 ms; 1 terms, 0 elections; node CPU 91.0 µs ; memory 469 MiB peak resident, largest node; checks passed
new [--duration 7s --rate 200000 --terminals 16000 --fault reconnect-half --drain-timeout 3s] writes 92130 committed/s; 633583 committed, 6484 refused, 0 unknown, 759180 unsent, 0 retries; write wait p50 5046.27 p90 6750.21 p99 7700.48 p99.9 8257.53 max 9090.63 ms; commit gap longest 11.3 ms; 1 terms, 0 elections; faults 3 injected; gap median 9.3 ms, worst 11.3 ms; node CPU 188.4 µs ; memory 758 MiB peak resident, largest node; checks passed
```

An earlier pass ran only the new build, because the baseline's binary was missing: calm p99 4.05 and 3.60 ms; leader-kill p99
7.3 and 8.6 ms; saturation 136,089 and 102,377 tx/s.

## On isolated machines, after journals 32 and 33

Each group is one fresh 32 vCPU virtual machine, and every run passed its checks. Three runs are separated by semicolons, in the order run. Latencies are
p50/p99/p99.9 in ms, and each gap belongs to one fault. In the first pass of each group the vCPUs waited 38-52 s for the host, and in later ones 1-10 s.

The first group, 1,000,000 keys, 9 s after 3 s of warm-up (4 s after 2 s with `--rate`). Its build had `GOGC=500` while busy; "new" ran it with
`GOGC=200`, which is the product.

```text
new      calm         2.43/5.44/8.4; 2.38/4.99/7.4; 2.50/5.66/9.2
baseline calm         4.32/13.82/19.7; 4.09/13.25/20.0; 4.29/13.76/22.8
new      leader-kill  2.46/6.66/14.7 gaps 7,5,9; 2.35/7.49/21.1 gaps 15,12,12; 2.40/7.97/23.7 gaps 14,11,8
baseline leader-kill  4.29/73.73/111.1 gaps 52,65,74; 3.94/55.55/78.8 gaps 61,57,59; 4.35/66.56/95.7 gaps 54,76,62
GOGC=500 --rate 0     110712/s 150 µs; 145768/s 124 µs; 144992/s 126 µs
baseline --rate 0     63504/s 289 µs; 75293/s 256 µs; 73780/s 263 µs
GOGC=500 100000/s     11.20/50.43/84.0; 4.54/13.50/19.8; 6.69/23.17/41.2
GOGC=500 overload     120247/s; 143200/s; 136470/s
```

The second group, commit 9d4b96b, after 2 s of warm-up, with the flags of docs/performance.md:

```text
leader-term            3.57/26.24/42.8 gaps 11,6,8; 2.53/7.29/14.0 gaps 5,5,7; 2.46/7.58/22.0 gaps 14,5,5
leader-pause, plain    2.75/303.10/307.2 gaps 67,68,67; 2.37/303.10/305.2 gaps 58,58,57; 2.58/303.10/309.2 gaps 59,59,58
leader-pause, client   2.59/54.27/80.9 gaps 59,60,55; 2.53/51.71/74.8 gaps 61,59,62; 2.62/53.25/80.4 gaps 59,59,61
leader-cut, client     3.77/83.45/113.7 gaps 68,66,73; 3.68/86.53/114.7 gaps 75,77,73; 3.60/90.62/116.7 gaps 93,84,79
follower-kill, client  2.62/8.38/22.1 gaps 7,6,7; 2.54/7.17/14.3 gaps 5,7,10; 2.46/6.94/13.8 gaps 6,6,7
follower-pause, client 2.54/12.54/15.2 gaps 8,7,6; 2.45/9.47/15.0 gaps 7,4,4; 2.48/13.31/19.2 gaps 7,3,4
follower-slow, client  3.87/17.15/44.5 gaps 3,9,3; 3.41/19.33/48.6 gaps 4,21,2; 3.52/20.48/50.9 gaps 4,15,3
--rate 0               117346/s 150 µs; 135848/s 130 µs; 135652/s 129 µs
overload               132936/s 784 MiB; 138102/s 802 MiB; 132899/s 931 MiB
--rate 100000          5.79/20.48/31.9; 5.57/21.50/39.4; 6.05/21.12/32.0
--read-rate, reads     1.98/6.43/10.4; 1.81/5.50/8.9; 1.94/6.33/11.8
--read-rate, writes    2.85/7.42/11.2; 2.51/6.11/10.3; 2.73/7.10/11.6
```

The last leader-cut run had four elections for three faults. No run without a leader fault had any.

The calm p50 is above the 2.0 ms measured earlier, but so is the baseline's (4.3 against 2.9 ms): these machines are slower than the first.

etcd, on a third machine: 13,048; 15,390; 18,960 tx/s at 1,166; 979; 819 µs. With leader kills at 4,000 tx/s: median gap 150; 156; 196 ms, and p99 315; 315; 311 ms.
