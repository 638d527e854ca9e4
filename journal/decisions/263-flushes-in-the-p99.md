# Flushes in the p99

**Problem.** All replicas flush at the same log index, so a majority cannot hide what a flush costs. Only its rows were paced.

**Method.** A temporary patch of the benchmark grouped the commit waits by their version modulo 50,000, which is the time since the last flush point. The runs used an idle 32 vCPU machine and
`bench --local --profile full-size --real-disk leader --start loaded --keys 6000000 --duration 25s`. Each row is one run. Cells have the p50 and the p99 in ms.

| Build | File system; steal time | 33 to 83 ms after the point | 0.33 to 0.67 s | 1.03 to 1.13 s | 1.23 to 1.40 s | All |
|---|---|---|---|---|---|---|
| Before [260](260-the-cpu-time-of-storage.md) | ext4; 1.3% | 7.5 / 20.1 | 5.6 / 17.3 | 6.0 / 15.4 | 4.8 / 11.5 | 5.5 / 16.8 |
| | ext4; 0.5% | 7.2 / 20.2 | 5.1 / 20.9 | 5.2 / 16.1 | 4.6 / 12.8 | 5.0 / 15.2 |
| After 260 | ext4; 2.2% | 6.7 / 23.8 | 5.4 / 13.4 | 5.4 / 15.6 | 5.0 / 11.8 | 5.3 / 14.5 |
| | ext4; 0.6% | 6.0 / 17.3 | 4.9 / 12.7 | 5.2 / 15.0 | 4.5 / 10.2 | 4.9 / 13.8 |
| | ext4; 1.9% | 6.5 / 21.5 | 5.4 / 16.5 | 5.6 / 16.8 | 5.0 / 11.9 | 5.3 / 14.6 |
| | XFS; 3.9%, invalid | 8.0 / 33.5 | 5.8 / 32.6 | 6.2 / 51.7 | 5.7 / 44.0 | 5.9 / 35.8 |
| With the changes below | ext4; 6.4%, invalid | 6.5 / 17.3 | 7.5 / 35.3 | 6.6 / 22.9 | 7.0 / 29.6 | 7.0 / 30.5 |
| | XFS; 1.5% | 4.8 / 12.0 | 5.1 / 12.7 | 5.0 / 11.4 | 5.0 / 15.0 | 5.0 / 12.9 |
| The same with 16 million keys, settled, and wide tiers | ext4; 0.0% | 4.3 / 10.6 | 4.7 / 12.0 | 4.4 / 12.5 | 4.2 / 9.6 | 4.4 / 11.2 |

Two times stood out. At the start, every replica encoded the request pages, sorted 150,000 keys, and then wrote rows at full speed to recover that time. At the end, each built its filter and made about twelve syncs.
Only the four emulated disks had XFS.

## Changes

They were timed only together.

| Change | Reason |
|---|---|
| The pages, the sort and the tombstones are paced too | They are a quarter of the work |
| A flush that is behind runs at most three times faster than planned | It recovered each delay in one burst |
| A flush starts after a random delay of up to 17% of the interval | The bursts that remain no longer coincide |
| A flush takes 68% of the interval instead of 60% | The rows keep about their former rate |

The p50 is now within 0.6 ms in all phases of the valid runs, where it differed by 1.7 to 2.8 ms. **The effect on the overall p99 is not proven:** steal time spoiled the earlier build's run in each of the three alternating pairs.

**Cost.** A flush ends about 0.25 s later, so a restart replays up to 7,000 more handoffs, and a full chunk may wait that much longer for its seal.

**Next.** The two lists of hashes take four of the twelve syncs, and could share their directory's sync.
