# Three pairs beside release 0.2.0

[233](233-the-full-size-profile-after-the-redesign.md) had one valid run of each build, so its difference could have been noise. Here the benchmark of commit acb78229 drove release 0.2.0 and that commit alternately,
on an idle 32 vCPU AMD EPYC virtual machine. Its memory was touched first, since the host supplies each page at its first use. The commands are in [performance.md](../../docs/performance.md), with `--settle-timeout 90s`.
Every run was valid and passed its checks. Each cell lists its runs in order. Times are in ms, and CPU times in µs per handoff.

| Run | Measure | 0.2.0 | acb78229 |
|---|---|---|---|
| Full size | Steal time, % | 0.2, 0.4, 0.9 | 0.2, 0.3, 0.1 |
| | p50 | 5.44, 5.54, 6.01 | 5.02, 4.96, 4.83 |
| | p99 | 18.82, 19.84, 23.81 | 13.82, 14.08, 12.61 |
| | p99.9 | 30.08, 38.91, 52.73 | 23.81, 26.75, 19.97 |
| | p99 of the worst 10 s | 22.91, 22.40, 29.05 | 15.42, 16.25, 14.78 |
| | Longest commit gap | 9.6, 12.7, 17.2 | 9.6, 11.8, 10.5 |
| | CPU of all nodes | 528, 522, 524 | 517, 521, 524 |
| | CPU of the leader | 218, 212, 215 | 128, 120, 128 |
| | Bytes written | 2,686; 2,653; 2,577 | 2,555; 2,428; 2,590 |
| | Of which WAL | 731, 723, 710 | 628, 600, 627 |
| | Ledger | 543, 534, 528 | 574, 545, 571 |
| | Delta | 446, 433, 452 | 445, 406, 439 |
| | Compaction | 736, 701, 671 | 574, 545, 599 |
| | Archive | 230, 261, 217 | 334, 333, 353 |
| | Reads/s on the busiest disk | 41,896; 42,758; 41,736 | 8,301; 8,387; 8,570 |
| | Peak resident memory, MiB | 1,517; 1,596; 1,595 | 1,700; 1,703; 1,736 |
| Small state | p50 | 2.42, 2.40, 2.51 | 2.42, 2.51, 2.62 |
| | p99 | 4.83, 4.89, 4.86 | 4.89, 5.18, 5.47 |
| | CPU | 262, 262, 265 | 257, 258, 265 |
| Leader kills | p99 | 6.88, 6.72, 8.51 | 6.91, 7.13, 7.65 |
| | Median commit gap | 6.3, 5.2, 8.4 | 6.5, 6.5, 6.1 |
| Saturation | Handoffs/s | 162,473; 161,446; 151,898 | 163,844; 162,765; 167,888 |
| | Longest commit gap | 19.3, 23.4, 36.5 | 18.0, 24.1, 26.9 |

## What it shows

- At full size the p99 is 30% lower, and the ranges do not overlap. The worst run of 0.2.0 also had the most steal time.
- **The total CPU time has not fallen,** although entries 250 and 260 measured savings in the parts that they changed. With a small state it is equal too. What took the savings was not examined.
- The archive's bytes rose by 100, which cancels most of the saving in compactions. The cause was not examined either. A snapshot upload inside the 30 s would do that.
- With a small state, the p99 is up to 0.6 ms worse.
- The p99 of 16.4 in 233 is not comparable, because the emulator has been corrected since.

## A second series

Commit 910c8c18 alternated with 0.2.0 on another such machine, with up to 4.2% of steal time. One run of 0.2.0 on the shared disk exceeded the script's limit of 100 s, and has no result. All others were valid.

| Flags | Measure | 0.2.0 | 910c8c18 |
|---|---|---|---|
| `--tls --rate 30000 --keys 100000 --warmup 4s --duration 10s --fault leader-cut` | p99 | 21.9, 21.6, 24.3 | 22.8, 24.7, 17.9 |
| | Median commit gap | 19.6, 18.9, 18.2 | 26.2, 19.5, 17.7 |
| `--profile production --keys 4000000 --duration 20s --settle-timeout 45s` | p99 | 33.0, none, 18.8 | 19.1, 14.9, 17.4 |
| | CPU of all nodes | 508, none, 511 | 490, 462, 467 |
| `--profile production --keys 400000 --cache-fraction 0 --hold-rule --retention 15s --start loaded --duration 55s` | p50 | | 3.4, 3.5, 3.6 |
| | p99 | | 9.3, 9.6, 10.6 |
| | Live keys at the end | | 648,514; 649,217; 649,312 |

With plain terminals, a cut of the leader is no slower than in 0.2.0 within this noise, and both miss the p99 of 20. Retention keeps up: the live keys are the 200,000 containers and 15 s of events.
