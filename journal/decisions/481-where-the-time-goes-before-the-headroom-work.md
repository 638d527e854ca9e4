# 481. Where the time goes before the headroom work

The build is commit 135d891a, which has the fixes after release 0.3.0 and no change for speed. The method is that of [320](320-where-the-time-goes.md). Times are in ms, as p50 / p99.

## Ten minutes of the full-size profile

    experiments/fullsize/record_emulation.sh ./ledgerkv --profile full-size --real-disk leader --keys 16000000 --duration 600s --settle-timeout 90s

**This run shared its host with compilers and tests, which took at least 15% of the processor time.** I had expected them to stay small, and they did not. Its waits therefore show what a busy neighbour does, and only its shares guided the work.
It passed every check. It is invalid as a timing, because three nodes' caches exceeded their limit in 39, 23 and 2% of the samples, and the generator lagged by 2.5.

| Measure | Result |
|---|---|
| Wait | 8.0 / 218; by minute from 3.8 / 30 to 28 / 328 |
| Limit, from probes beside the load | 1.3 / 10.9: echo 0.20 / 5.5, read 0.23 / 7.2, sync 0.55 / 12.8 |
| Before a request is sent; in flight | 0.10 / 137; 7.6 / 104 |
| · Lookup on the entry node | 0.60 / 14.0 |
| · Round trip to the leader | 2.9 / 49 |
| · · Prefetch; waiting for a batch; evaluation | 0.08 / 12.3; 0.65 / 7.5; 0.25 / 4.9 |
| · · Replication; one WAL sync | 1.3 / 20; 0.49 / 8.5 |
| The host's processor time, % | Nodes computing 28, their network 4 and disk 4; generator and emulator 17; scheduling 3; waiting for the disk 4; idle 18; the rest is the kernel's threads and the neighbours |
| Cores that a node uses: leader; archiving follower; others | 3.0; 2.6; 2.1 to 2.2 |
| Cores' worth of a node's threads in the run queue | 3.5 to 3.9 |
| A plain follower's CPU time, % | Client port 20, lookups 17, apply 10, peers 9, compaction 8, archive and scrub 5 to 9, flush 5, loop 5, WAL 3, other 18 |
| Mean of the slowest 1%: before it is sent + in flight | 252 + 93 |
| Share of the slowest 1% in the worst tenth of the intervals | 99% |

The last requests were last because every stage waited for a processor, and then behind their own terminal's backlog. The calmest 10 s had 2.5 / 6.7, which agrees with an independent run of 0.3.0 on an idle host (2.5 / 7.1).
No cause has more than a fifth of a node's CPU time, so the work was divided by cause.

## The other profiles

Each is one pair on an otherwise idle 32 vCPU machine, shorter than ten minutes and without the recorder. A cell has release 0.3.0, then 135d891a. All six runs passed their checks, and all are invalid as timings.

| | One disk | Rule and retention | Leader kills |
|---|---|---|---|
| Flags | `--profile production --keys 8000000 --duration 180s` | `--profile full-size --real-disk leader --keys 16000000 --hold-rule --retention 60s --duration 60s` | `--profile full-size --real-disk leader --keys 12000000 --fault leader-kill --start loaded --duration 45s` |
| Steal time, % | **34; 26** | 0.1; 0.6 | 0.4; 0.3 |
| Handoffs a second | 14,769; 17,490 | 29,665; 29,675 | 29,690; 29,692 |
| Wait | Minutes | 5.5 / 20.2; 5.8 / 19.7 | 8.6 / 99; 8.5 / 119 |
| CPU per handoff, µs | 759; 706 | 505; 510 | 502; 502 |
| Of which the leader | 172; 161 | 164; 174 | 128; 130 |
| Bytes read per handoff and replica | 4,538; 4,666 | 4,943; 4,720 | 5,398; 5,683 |
| Why it is invalid | Unsent requests | The retention had not settled, and the leader's caches exceeded the limit | The generator lagged by 2.4 and 2.6 |

The retention's lag grew by one second per second in both builds, although the number of keys fell.
