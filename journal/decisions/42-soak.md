# The soak

Figures are from a shared 32 vCPU machine.

## Problem

Two hours at 30,000 tx/s are 216 million transactions and about 90 GB of ledger on each of five nodes. `bench --local`
keeps every answer and every chunk until its end, and its kill faults restart each process before a leak could show.

## Choices

- **Matching answers.** A terminal's requests commit in order, so a record must match the oldest outcome of its terminal
  that is no refusal. The checker discards outcomes from the front of each terminal's history, and keeps one revision per
  key for the conditions and the final scan. A map from version to answer was rejected without measuring: all terminals
  would share its lock.
- **Verifying.** `audit.Verify` resumes from the previous checkpoint, on node 1's directory joined with the archive.
- **Comparing.** `audit.CompareSources` also reads open chunks, which a restarting node might rewrite, so it runs only at the
  end. During the run, each archived chunk is compared with every attestation, and with every local file that is not yet
  pruned: 20 of 20 files with 64 MiB chunks, and 464 of 610 with 4 MiB chunks.
- **Discarding.** Three things read an archived chunk: each pruner, the comparison of detached chunks, and the scrub. The
  first two are awaited. The scrub, at 8 MiB/s, would never finish its pass at this load, and each node that becomes the
  highest live member starts from its own position. Lowering `scrub_per_second` would also stop the local scrubs, and a new
  setting would let an operator turn a safety check off. The soak instead writes a later due time into each node's progress
  file. So the scrub of the archive is not soaked.
- **A process that spans the run.** Node 1, which also uploads, is only paused or cut. Handing leadership away before a kill
  would add a second leader change. Giving the leader the least used permitted fault keeps the four counts equal (20 each in 80).
- **Growth.** The first quarter is skipped, because caches and retained files fill in it. Terminals move between nodes (node 1
  had 2,376 sockets, then 784), so the nodes' sockets count as a sum (4,129, then 4,115). Open files are a sawtooth from 25 to
  100, so medians are compared. Latency comes from the merged histogram of a quarter, since a one-second p99 depends on
  whether a pause fell into it.

## Runs

5,000 tx/s, TLS, a fault every 3 s; every check passed. Pairs are the second and the last quarter. Both runs are too short
for the growth limits to apply, and both would have met them.

| | 130 s | 240 s |
|---|---|---|
| Terminals; containers and event keys | 4,000; 100,000 each | 500; 10,000 each |
| Chunk size; snapshot interval | 64 MiB; 5,000 | 4 MiB; 2,500 |
| Faults, elections | 43, 45 | 80, 80 |
| Chunks compared, discarded | 4, 3 | 122, 113 |
| Memory of node 1, MiB | 269, 360 | 145, 154 |
| Memory of the soak, MiB | 994, 1,016 | 366, 363 |
| Disk of node 1, MiB | 276, 324 | 107, 129 |
| Write wait p50, ms | 3.8, 2.5 | 3.0, 4.5 |
| Write wait p99, ms | 307, 305 | 248, 238 |

Node 1's memory had not levelled off in the first run; with the smaller state it did after about 100 s. The threshold of
16 million transactions for the growth limits is an estimate: a quarter of it nearly fills the default WAL retention.

## Two hours at 30,000 tx/s

`ledgerkv soak` with its defaults, seed 3833898687, on 48d14bc. It passed. It had to start before that day's fixes, to end in time. It ran on 20 of the 32
vCPUs. Builds and tests used the others with memory-backed files, and only five of them during the two judged quarters.

| | |
|---|---|
| Committed; refused by design; unknown; unsent | 213,845,684; 2,160,221; 0; 0 |
| Faults; elections | 2,400; 2,479 |
| Commit gap, median and worst | 58 ms, 489 ms |
| Write wait p50 / p90 / p99 / p99.9 / max | 4.5 / 21 / 340 / 1,630 / 5,256 ms |
| Chunks compared; replica files; discarded | 1,369; 6,691; 1,361 |
| Disk of the whole run | About 8 to 16 GB, a sawtooth |

docs/performance.md has the quarters. The p99 passed narrowly, 492 ms against a limit of 508. Its worst minutes, 4.1 and 1.3 s, came just after the
last quarter began, while the hypervisor took 6 to 13% of the CPU time. The ten last minutes that were printed had 180 to 369 ms. A limit on a quarter's p99 therefore
measures the neighbours as much as the product.

On 46aa09e, with the machine otherwise idle and 1 to 10% of its CPU time stolen, `--duration 16m` passed: 28,514,271 commits, 320 faults, and waits of
4.4 / 11 / 169 / 432 / 794 ms. Node 1 used 920 and then 993 MiB. Two hours have not been run on that build.
