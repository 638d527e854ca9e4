# 241. Shortening the commit path

## Problem

A commit has fourteen short segments, and none decides the p99 ([240](240-what-the-slowest-commits-wait-for.md)). Separate runs differ by more than a change to any one of them gains.

## Method

A temporary build switched each option at random and independently every 70 ms, on all nodes at once, so half of a run of 35 to 50 s measures it. `GOMAXPROCS` and the time slice changed every 420 ms.
Each cell is the difference in p50 / p90 / p99 in ms, with the option less without it. All runs have a disk per node. The last two columns ran on an oversubscribed host with the generator that was later reverted, and show only behaviour without spare processors.
Options without an effect differed by about 0.1 ms in p50 and 1 ms in p99 in the first column, and by much more in the others.

| Option | Small | Full size | Small, overloaded | Full size, overloaded | CPU, µs |
|---|---|---|---|---|---|
| The whole run; wait for the host | 3.8 / 6.0 / 10.7; 63 s | 7.2 / 14 / 29; 181 s | 19 / 61 / 149; 412 s | 13 / 31 / 66; 310 s | |
| **The loop detaches before it evaluates over ten requests** | -0.06 / -0.39 / -1.6 | +0.26 / -0.29 / -5.7 | +0.9 / -4.4 / -23 | -0.05 / -0.4 / -6 | 0 to +4 |
| An open batch | -0.16 / -0.19 / +0.3 | -0.42 / -0.25 / +5.9 | +3.3 / -1.5 / -12 | -1.0 / -2.5 / -3.5 | +1 |
| WAL writes with `O_DIRECT` | -0.07 / -0.15 / 0.0 | -0.44 / -1.24 / -2.0 | -0.3 / -2.8 / +2.9 | -0.6 / -2.4 / -2.5 | -3 to +2 |
| A batch waits 1 ms at most, instead of 2 | +0.04 / -0.05 / -0.6 | -0.44 / -1.10 / +0.2 | +4.2 / +8.4 / +23 | -0.1 / 0.0 / -7.5 | -1 to +7 |
| Forwards never wait for a backlog | -0.06 / -0.04 / +0.5 | +0.09 / +0.38 / +1.1 | -1.2 / +5.2 / +1.3 | +0.05 / -0.9 / -4.2 | -2 to +3 |
| No request is prepared on the loop | +0.21 / +0.45 / +1.4 | +0.11 / +0.08 / -2.0 | | | +5 |
| `GOMAXPROCS` of 6 instead of 8 | +0.07 / +0.09 / -0.1 | +0.80 / +0.62 / -1.8 | | | -5 |
| `GOMAXPROCS` of 12 | | | +3.0 / +6.2 / +42 | +2.3 / +5.0 / +15 | +10 |
| Time slices of 0.1 ms instead of 0.3 | | | +4.4 / +8.9 / +38 | +0.1 / +2.6 / +13 | +8 |
| Urgent tasks interrupt the clients' queue | | | -0.1 / +2.5 / +7.5 | +1.0 / +1.4 / +6.0 | +2 to +7 |
| Forwards at least 0.4 ms apart | | | -0.8 / -8.1 / -13 | +0.5 / +0.2 / -2.1 | +3 |
| A peer window of 4 MiB | | | -1.0 / -3.9 / +23 | +0.5 / +2.0 / -0.4 | -1 |

Earlier, in fixed turns of 230 ms, two or three batches in flight shortened the wait for a batch by 0.2 to 0.35 ms, and lengthened the WAL's queue and the acknowledgement by as much.

## Decisions

**The loop detaches.** The answers of a commit were queued before the next evaluation, but their streams' tasks ran only after the round. Now another worker sends them meanwhile. It is the only option that lowered the p90 and the p99 in all four runs.

**The open batch is the variant `open-batch`.** It evaluates requests as they become ready, so that only `Propose` follows a commit. It lowers the p50 by 4 to 6%, and showed no gain in the p99.
A term change can then fall between the allocation of a version and `Propose`. The rollback discards both, but the first invariant requires one step, and this gain does not justify weakening it.

**WAL writes stay buffered,** as in [128](128-latency-before-cpu-time.md). Direct writes lowered the p50 in six of six runs, and shortened a document's stall by 1 ms at full size. But restarts and catch-ups then read the disk.
With `--fault leader-kill` in a small state, alternating, the p99 was 36 and 51 ms against 24 and 36, and the median restart 1,264 and 1,483 ms against 1,129 and 1,130. The second pair had 12% of steal time against 6%.

The leader also built and discarded an error for each acknowledgement without a site report, which took 0.4 µs per handoff at the full rate. The rest of its loop, 13 µs in a profile on a busy host, has no function above 1 µs.

## Not built

- **A document in pieces.** Pieces of 64 KiB in ordinary batches would remove its stall, and at most about a tenth of the p99. But an entry would no longer be complete by itself, which flush points, catch-ups and `recover` rely on, and a refused value would reach the WAL.
- **Direct writes for large groups only.** They might keep the gain for documents, while nine tenths of the WAL stay cached.
- **Requests without allocations on their connection's task.** The runtime makes each goroutine that allocates during a collection pay for at least 64 KiB of marking, and a node has 800 of them.
- **A measurement with processors of its own for each node.** Five nodes, the generator and the emulator fill three quarters of this machine, so its p99 says little about five machines.
