# 310. The promise check as one command

A model tester who wrote none of the code checked commit offers, the storage changes and the handling of lost chunks. [experiments/README.md](../../experiments/README.md#promise-check) describes the command.

## Runs of `faultrun`

All ran on one shared 32-core machine, with 30,000 handoffs a second offered. None violated one of the 38 rules, and the replicas' chunks and manifests were equal.

| Commit | `-seed` | Faults | Handoffs | Achieved per second | Load average of the host |
|---|---|---|---|---|---|
| 0b36b2a3 | 2 | 25 | 4.45 million | 26,000 | about 65 |
| 2825074c | 9 | 26 | 2.94 million | 14,500 | about 90 |
| f692707b | 11 | 17 | 2.35 million | 10,500 | 70 to 120 |
| f692707b | 13 | 20 | 2.89 million | 16,900 | about 27 |

**The lower rates of the later commits are unexplained.** The seeds and the host's load differ, and the builds were not timed alternately. [346](346-rate-of-the-promise-check.md) compares them with one seed on an idle machine.

Two rolling upgrades from 0.2.0 at 5,000 a second passed, as did a run with a round trip of 60 ms and packet loss, and one in which a scratch variant added and removed ten voters.
A build whose read index omits the offered entries failed two rules, so the check does exercise commit offers.

## Scratch scripts

| Test | Result |
|---|---|
| Clients with an exact model, values up to 1 MiB and evicted page caches, under power losses of ext4 images, full disks and wipes | Four runs passed |
| 25,000 mutated JSON bodies, sent to the earlier decoder and to the tokenizer | Equal statuses and states |
| Random lost and damaged chunks, then wipes and replacements with kills during the copy | 48 seeds lost no intact chunk. One [stalled](../bugs/damaged_chunk_before_lost_chunk_blocks_learner.md); the 30 seeds after its fix passed |
| The same with peers of release 0.2.0 | 5 of 26 seeds stalled, each beside a chunk without an intact copy. That is a known issue |

## Ideas

`faultrun` loses no unsynced write. The ioctl `EXT4_IOC_SHUTDOWN` without a log flush, on an image for each node, gives a real power loss in a few lines.
