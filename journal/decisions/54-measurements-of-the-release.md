# 54. Measurements of the release

`ledgerkv bench --local` on an isolated 32 vCPU machine, alternating f992505 and `baseline`. Every run passed its checks, and none waited more than 15 s
for the hypervisor. Cells are p50 / p99 / p99.9 in ms. The only later product change is the one to a rejoining node's status, below.

| Flags | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `--duration 60s` | Release | 2.37 / 5.02 / 8.26 | 2.46 / 5.54 / 21.0 | 2.37 / 4.96 / 7.71 |
| | Baseline | 4.67 / 19.2 / 39.9 | 3.89 / 16.1 / 50.4 | 3.74 / 17.0 / 68.6 |
| `--duration 30s --warmup 2s --fault leader-kill` | Release | 2.37 / 6.05 / 15.0, gap 5.5 | 2.46 / 6.21 / 17.0, gap 5.7 | 2.33 / 5.89 / 16.5, gap 4.4 |
| | Baseline | 4.05 / 74.2 / 125, gap 62.5 | 4.13 / 68.6 / 104, gap 64.2 | 4.32 / 86.5 / 140, gap 77.3 |
| `--duration 5s --warmup 2s --rate 0` | Release | 136,081/s | 136,607/s | 136,870/s |
| | Baseline | 77,318/s | 74,887/s | 77,530/s |
| `--duration 20s --warmup 3s --keys 200000 --tls` | Release | 2.42 / 5.18 / 7.78 | 2.45 / 5.18 / 8.03 | 2.45 / 5.05 / 7.55 |
| `--duration 9s --warmup 2s --keys 200000 --fault leader-term` | Release | 2.43 / 5.79 / 8.64, gap 3.8 | 2.35 / 6.08 / 11.3, gap 3.6 | 2.29 / 5.31 / 8.51, gap 3.6 |
| The same with `leader-pause --driver client` | Release | 2.46 / 50.4 / 77.3, gap 59.3 | 2.46 / 52.7 / 78.3, gap 60.3 | 2.46 / 57.9 / 96.8, gap 58.4 |
| The same with `leader-cut --driver client` | Release | 3.52 / 59.7 / 84.0, gap 61.5 | 3.42 / 64.0 / 91.1, gap 69.2 | 3.57 / 71.2 / 120, gap 61.1 |

Journal 43 is another series, so it does not alternate with this one. Its p99 was 8.1 ms, both calm and with kills. Saturation is 1% lower,
while the baseline's was 6% higher, so a loss of a few percent cannot be excluded. My filter dropped the line with the CPU time.

On 757bc83, on another such machine and without the baseline:

| Command | Runs |
|---|---|
| `--duration 4s --warmup 2s --rate 0` | 141,727, 140,131 and 146,951/s, at 122.0, 123.6 and 119.1 µs |
| `--duration 20s --warmup 3s --keys 200000 --tls --fault leader-kill --driver client` | 2.88 / 26.0 / 76; 2.58 / 21.1 / 104; 2.56 / 13.2 / 59; gaps 6.9, 5.9, 6.2 |
| `--duration 4s --warmup 2s --rate 290000 --terminals 16000 --fault reconnect-half` | 138,552/s, no election, 827 MiB |
| `scripts/measure-backup` at 30,000 tx/s, p99 without and during backups | 7.8 and 7.5; 7.8 and 9.2; 12.6, and then my timeout ended the script |

## The failed chaos run, repeated

`chaos --seed 104 --leader-changes 120 --members --chunk-size 1MiB --snapshot-interval 20000` passes with the fix of journal 47: 29,696 committed/s
for 170 s, commits in 158 terms, and 15 nodes added, promoted, made the leader and removed. Its ten outages of a majority give it a p99 of 8.3 s.

## A simulator seed that failed

Of 100,000 seeds and 20,000 membership seeds on 3a2749c, seed 48793 failed: three nodes stayed `recovering`. No write was lost.

Node 2 had an old disk. It received the entries up to its floor and reported `follower` 0.4 ms before their sync, then lost power. The simulator
had seen it caught up, so it wiped node 1. That made two lost disks of three, and the nodes rightly refused to continue. An operator who replaces disks
in turn reads the same status, so the fault is the product's. A node now stays `recovering` until its floor is synced. Voting is unchanged.
`TestNodeBelowFloorRecoversOnlyOnceTheFloorIsSynced` fails without the change. Teaching the simulator to look at the disk was rejected, since operators cannot.
With the change, 100,032 seeds and 20,032 membership seeds pass.

## Ten clusters, repeated

As in journal 21, on 46aa09e: 50 servers and 10 clients of 8 cores, TLS, `ledgerkv bench --credentials DIR` twice in a row on every client. All twenty runs
committed 29,643 to 29,734 tx/s and passed the checks of their answers and final state. Each cluster's 29 sealed chunks were equal on its five nodes.

| Cluster | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Run 1, p99 in ms | 57 | 40 | 87 | 202 | 59 | 118 | 49 | 44 | 30 | 62 |
| Run 2, p99 in ms | 49 | 45 | 63 | 154 | 65 | 77 | 61 | 48 | 33 | 56 |

Clusters 2, 3 and 6 each had one election, and each logged one handover for steal time. These are other machines than in journal 21, so the runs
do not show that the handover is why no cluster fell behind.

## Two test failures without a known cause

Of about 35 whole-suite runs of 3a2749c on 8-core machines, two failed, both with `GOMAXPROCS=32 -p 32 -parallel 32` on the same machine.

| Test | Failure | Follow-up |
|---|---|---|
| `TestSoakEndsAtAnAlteredChunk` | One node neither listened nor exited for 60 s after its start. Its log was not kept | About 75,000 starts of `serve` on three machines, that one included, did not reproduce it |
| `TestUnknownAndUnsentRequestsCountAndAreResolved`, with `-race` | No request was outstanding at the end, where eight were expected | Probably the process got no CPU during its 2.4 s; not shown |
