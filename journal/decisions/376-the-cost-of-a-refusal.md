# The cost of a refusal's failures

## Problem

A refusal is final when it arrives, but the entry node withheld it for up to 2 s to list the failures. It waited for its own apply, however far behind that was. For a prefix it then queued for a scan session and a worker,
and indexed every later record of the ledger. Waiting thus raised the cost, and each retry cost more. After a burst of reads, 6,000 handoffs a second with 10% refused fell to a few hundred for good.

## Options

| Option | Why not |
|---|---|
| Let the leader send the failures | They are speculative values, the leader would do the work, and a retry would get none |
| Read only the current state, and list nothing if it has changed | A retry would lose the list as soon as the hold is released, which the manual promises and a test checks |
| A shorter deadline alone | Each refusal would still index the ledger, and take a worker from the queue |
| **The current state first, then the ledger for a few refusals at a time** | Chosen |

## The mechanism

- `ScanUnchangedItems` reads the current rows up to the first key that was written after the refusal. The memtables date every later write, so it needs no tombstone and no ledger. It declines if a flush or a cut has followed the refusal.
- The remaining reads of the ledger share a semaphore of 32, of which a scan takes 12 and a key 1. A refusal waits 20 ms for it, and is otherwise answered with an incomplete list.
- A node waits at most 0.5 s to apply the version. It samples the needed versions 100 ms apart, and does not wait while the older sample is unapplied.
  A single limit of a few commit latencies was rejected: one slow sync would then drop the lists of a healthy follower.

## Results

Single runs on a busy host. After the burst, the five periods of 10 s had 6,004, 5,989, 6,009, 6,000 and 6,000 answers a second. Release 0.3.0 had no verdict on that host, since it answered only 2,133 a second before the burst.
The median refusal through a follower with syncs of 3 s took 0.010 s, against 2.015 s.

## Cost

A lagging follower, or a node with many refusals of changed keys at once, sends `failures_complete: false` or no list sooner than before. The client then reads the keys itself.
