# 33. The calm tail, and reads beside writes

Figures: `ledgerkv bench --local` at 30,000 tx/s on an isolated 32 vCPU virtual machine, 7-9 s per run; p50 / p99 in ms.
Every run passed its checks. Each pair ran back to back; identical runs on different machines of this type had a p50 of 1.9 to 2.7 ms.

## The problem

The p99 is at its target of 5 ms, and the p50 above its 2 ms. In the time series, the p99 of a 100 ms interval rises to 6-9 ms at each
snapshot, every 1.68 s, and at times between. A node's garbage collection marks for 4-13 ms.

## Options, each changed alone

| Change | Without | With | Kept |
|---|---|---|---|
| Timer slack of 1 µs for the whole process | 2.56 / 5.15; 2.59 / 5.38 | 2.43 / 5.02; 2.38 / 4.86 | As the next row |
| The same, set by 24 threads for themselves | 2.88 / 6.75; 2.67 / 5.82 | 2.72 / 5.76; 2.56 / 5.66 | Yes, for 2-4% more CPU |
| Three partial batches in flight instead of two | 2.72 / 5.76; 2.56 / 5.66 | 2.50 / 5.41; 2.38 / 5.28 | Yes, for 1-4% more CPU |
| A sleep of 4 ms after each 128 KiB of writeback | 2.72 / 5.76; 2.56 / 5.66 | 2.78 / 6.11; 2.56 / 5.34 | No |
| A sleep of 1 ms after each 32 KiB | 2.56 / 5.66 | 2.56 / 5.50 | No |
| `GOGC=600`, after 5 s of warm-up | 2.48 / 5.25; 3.07 / 7.10; 2.40 / 5.25 | 2.33 / 4.80; 2.45 / 5.12; 2.37 / 4.96 | No |
| `GOGC=500` while busy | 2.43 / 5.44; 2.38 / 4.99; 2.50 / 5.66 | 2.45 / 5.05; 2.37 / 4.86; 2.45 / 5.34 | No |
| The same, with the leader killed every 3 s (p99) | 6.66; 7.49; 7.97 | 6.97; 10.43; 8.83 | No |

Go sleeps for 3 µs before it steals a goroutine that has just become runnable, and Linux extends that by the default slack of 50 µs.
A request passes between goroutines about fifteen times.

**Wrong guess:** that fewer collections are free. They gain 0.3 ms when calm, but lose more under kills, probably because a restarted node faults in
a larger heap, and they double resident memory, from 0.7 to 1.5 GB. `GOGC` remains an override.

The p50 remains about 0.4 ms above the target on these machines. Journal 17 derives a floor of 1.5 ms from one sync and seven process wake-ups;
the rest is hand-overs between goroutines. Busy polling would remove those, at the cost of whole cores on hosts that run many nodes.

## Reads beside writes

At 50,000 linearizable reads a second the read p50 is 1.8 ms and the p99 6-7 ms; the target for the p99 is 3. A read on a follower takes six network hops
(client, ReadIndex, heartbeat, and back), waits for the round before its own, and then for the local apply. The nodes and the generator occupy 21 vCPUs.

| Change | Read p50 / p99 without | With |
|---|---|---|
| At most one round per 1 ms and node | 1.85 / 6.05 | 1.88 / 4.99 |
| At most one per 0.8 ms | 1.88 / 6.53; 1.77 / 6.94 | 1.86 / 6.85; 1.89 / 5.86 |
| `GOGC=600` (no paired run) | | 1.92 / 5.82 |

Neither spacing saved any CPU (544 against 545 µs), so **the guess that heartbeats were the cost was wrong**, and it was not kept.

Not built: a follower could ask the leader for its commit index and a third node for its term in parallel, which saves two hops. That is a new
read protocol, to be proved against rejoin and membership changes, and two hops are about 0.5 ms. Leases would remove four, but a paused machine breaks them.
