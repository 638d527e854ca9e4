# A catch-up that ends under load

## Problem

Chaos seed 104 (journal/12) did not promote a learner within two minutes. The guess was a slow copy on a saturated disk.

The logs contradict that. The ledger had 4.6 million versions, about 2 GB, and another node had just copied it in 20 s. When the faults
ended, the terminals' backlog drove the cluster to about 48,000 tx/s, a flush every 0.4 s. The learner and a rebuilding voter both copied
for as long as that load lasted, and the voter finished only when it ended.

A catch-up ended after a round that found at most one new delta. Each round, and each group of eight deltas, also reloaded the
request table, which took 0.7 to 1.2 s with 4,000 clients. So a round always outlasted two flushes. At the default snapshot interval
and 30,000 tx/s a flush takes 1.7 s, which hid the defect. That this happened in seed 104 is inferred, since that build logged no steps.
This command shows it on one 8-core machine, with a flush every 0.3 s:

    ledgerkv bench --local --nodes 3 --rate 16000 --chunk-size 1MiB --snapshot-interval 5000 --keys 200000 --event-keys 500000 \
      --warmup 150s --duration 120s --fault follower-wipe --fault-interval 120s

| Build, one run each | Ledger and base copied after | Then | Catch-up ended after |
|---|---|---|---|
| Before | 17 s | 25 rounds, most of 3 to 6 deltas and 1 to 2 s | 79.5 s, when the load ended |
| After | 8.5 s | 2 rounds, of 0.16 and 0.02 s | 9.5 s |

## Decisions

| Option | Result |
|---|---|
| **Do not load the request table in a catch-up** | Chosen. Nothing reads it there. It was 10.8 of the 20.9 s of CPU on the catch-up's own goroutine |
| **End when a round is no smaller than the previous one, and has at most 16 deltas** | Chosen too. A cheaper round only moves the threshold; this rule has none. The leader's WAL supplies the rest |
| End at any round that is no smaller | Rejected. Beyond the WAL the node would give up its lease, and might copy the base again |
| **Copy the deltas before the base** | Chosen. A source that failed during the digest used to cost the whole base. Found by reading; a test shows it |
| Vote and serve first, and fetch old chunks in the background | Rejected. It is the only way to make a rebuild independent of the unarchived ledger. But the node would count as a replica of chunks that it lacks, and a rolling replacement could lose them. An archive bounds the copy |
| Verify the base's digest while the ledger is copied | Not built. It could hide the digest, but needs the source during the digest again |

The promotion rule was not at fault: a learner has 500 ms to hold what was committed at the start of a check.

A node that copies now logs its step, bytes and rate every 5 s, from a timer, so a step that hangs is logged too.

`chaos --members` then passed in every completed run:

| Machine | Flags | Seeds | Leader changes each | Nodes promoted |
|---|---|---|---|---|
| 8 cores | `--rate 8000 --terminals 2000 --chunk-size 1MiB --snapshot-interval 4000` | 104-107 | 120 | 13-16 |
| 8 cores, saturated: 6,439 tx/s committed | The same with `--rate 10000 --terminals 4000` | 107 | 120 | 14 |
| 4 cores | `--rate 3000 --terminals 500 --chunk-size 256KiB --snapshot-interval 1500`; three with `--archive` | 101, 104, 105, 212-215, 314, 315 | 80-150 | 14-34 |

Only the saturated run and seeds 314 and 315 had the final digest code. Seed 108, also saturated, was stopped after about 90 s for lack of time.
The old build was not run with these flags.

## Rebuild speed

Also changed: small chunks share one Sync per 32 MiB, a group of deltas shares one request for frames and is copied beside them, and the
source reuses its read buffer. None of these was timed alone. Old and new ran alternately, and every run passed its checks.

**One 8-core virtual machine**, 2.9 GB copied. Rate from the start until the node is current, and the p99 meanwhile:

    ledgerkv bench --local --nodes 3 --rate 8000 --terminals 1000 --snapshot-interval 13000 --dataset d --keys 8000000 \
      --warmup 50s --duration 45s --fault follower-wipe --fault-interval 45s

| Build | MB/s | p99, ms |
|---|---|---|
| Old | 183, 190, 182 | 12.5, 11.1, 12.5 |
| New, without the changes to the digest below | 220, 201, 193 | 7.5, 10.9, 14.3 |
| Old, second series | 189, 185, 153 | 9.1, 12.9, 30.3 |
| New | 239, 232, 108 | 10.0, 11.6, 55.3 |

The machine slowed during the last pair: before the wipe, the p99 was already about 20 ms in the old run and 40 in the new, against 5 to 10 in the run before.
No change of the p99 is shown, and the pacing is as it was.
**Five nodes at 30,000 tx/s on one disk**, at 5a22bc2 with the release's build flags, on an isolated 32 vCPU machine:
`bench --local --dataset d --keys 8000000 --warmup 45s --duration 60s --fault follower-wipe --fault-interval 60s`. Both runs passed their checks
and met the targets of 200 MB/s and 20 ms. The old build, which had given 164 MB/s and 36 ms, was not run alternately with them.

| Rebuilt | MB/s | p99 during the rebuild | p99 of the whole run | Committed tx/s | Wait for the hypervisor, all CPUs |
|---|---|---|---|---|---|
| 4,037 MB in 15.5 s | 260 | 7.2 ms | 8.2 ms | 29,727 | 70 s |
| 4,039 MB in 16.0 s | 253 | 9.0 ms | 15.2 ms | 29,705 | 175 s |

**Three separate 4-core machines** at 20,000 tx/s from 4,000 terminals, with 1 MiB chunks and a snapshot interval of 10,000, without the changes to the digest.
The wiped follower answered a linearizable read after 19.7, 33.7 and 43.3 s (old) and 13.6, 22.7 and 16.9 s (new). The last two old runs
wiped another machine than the rest. The p99 of the whole runs was 70, 428 and 430 ms, against 319, 97 and 167.

### The digest

It took 4 s for 8 million keys, on about one core; journal/31 had seen that. There were two causes, and each hid the cure for the other.

1. The ranges began at the tables' smallest keys. After a bulk load most rows are in deltas, which give none, and goroutine dumps showed one
   worker running alone. Taking each table's first live row did not shorten the step, and was dropped. The keyspace is now bisected by
   `EstimateDiskUsage`, into about 32 equal ranges.
2. The workers waited for the four shard locks of an 8 MiB block cache. The first fix gave it the block cache's share of the budget, which by
   default is 32 MiB and still four shards. It now has 128 MiB. A base alone, whose tables gave 26 ranges; two runs each:

| Cache | Four workers, with cgo | Without cgo | Eight workers, with cgo |
|---|---|---|---|
| 8 MiB | 2.6, 2.4 s | 3.0, 2.8 | 2.0, 2.0 |
| None | 1.6, 1.5 | 2.8, 3.0 | 1.1, 1.1 |
| 128 MiB (chosen) | 2.0, 1.9 | 1.8, 2.0 | 1.3, 1.2 |

Eight workers were not chosen, because the repair of a base runs the same code while the node serves.

## Start-up at 60 IOPS

Five machines with 60 IOPS each lost power under 3,000 tx/s. `strace` on one, from its start to the first commit; one run each:

| Step | Before | After |
|---|---|---|
| Start the process, read the open chunk | 4.2 s | 2.4 s |
| Drop its torn frame | 8.6 s, for a chunk of 63 MB | 0.4 s, for one of 28 MB |
| Open the store, and read the request table from cold tables | 7.5 s | 6.0 s |
| Open the WAL | 1.4 s | 1.4 s |
| Rejoin and elect | 3.4 s | 2.0 s |
| First commit after | 25 s | 12 s |

Wrong guess: that the cost was many fsyncs. `vfs.File` cannot truncate, so the valid prefix was copied, in 540 paced writes of 128 KiB.
It is now `ftruncate`; the simulator's files keep the copy. The smaller chunk would have cost about 4 s before. The store's cold reads
remain, and so does the stall that journal/18 saw afterwards under load, which was not examined.

## WAL shrink

`Shrink` requested `fileMutex` during a slow backlog read, and as a waiting writer blocked the loop's reads. Taking `backlogMutex`
first would still block the Log stage, so it now skips its turn; it is retried after 3 s.
