# Rebuilding a large node

This supersedes the pipelining, the lease's extent and the first limit of journal/09. Journal/47 explains the slow digest, and has newer timings.

## Problem

Catch-up was designed and measured on 750 MB, at 106 to 137 MB/s. Reading it with 200 GB in mind showed faults that no
small test could show. The sizes below are estimates from the rates in journal/30.

| Fault | At 200 GB | Now |
|---|---|---|
| A lease pinned every later base, and so every table that compaction wrote | 120 MB/s of the source's disk, without a bound | A pin keeps the bases of its start, and later deltas |
| Each inventory offered the newest base | A restarted receiver lost the tables compacted meanwhile | A lease keeps offering its base |
| After a failure, the receiver took the next peer, whose files differ | One restart of the source discarded up to 13 minutes | It retries the source for as long as a new copy would take, at most 2 minutes. After its own restart it looks for the peer that matches its downloads |
| A renewal every 128 MiB reread every delta and listed every table | 5,000 files twice a second | Opening a file counts as a renewal, and a pin remembers its deltas |
| One stream; each table checked three times; the digest on one core | 137 MB/s | Four files at a time, checked once on each side; the digest by key range on four cores |
| `Close` waited for running compactions, twice per rebuild | Seconds, also at SIGTERM | `Close` fails their next write |
| Deltas covered 13 to 67 s, less than the WAL | Any outage over 2.5 minutes copied the whole store | Spare deltas |
| A damaged snapshot file closed the replica | A full rebuild for one manifest | Repair while serving |

The simulator needs one goroutine, so `Options.RunTasks` is sequential for a deterministic store. The parallel path has
its own test, and the process tests use it.

## Spare deltas

A larger `wal_retention` was rejected: opening the WAL reads all of it, so restart time would follow the outage of another
node. Keeping bases longer was rejected because they pin compacted tables. A store above 1 GiB instead keeps older deltas
up to a sixteenth of the excess. For 230 GB that is 14 GB, or 23 minutes at 30,000 tx/s. They are a cache: a missing one
shortens the chain, and any damage removes them all.

Applying deltas costs their compaction, 12 times their size. Beyond about half an hour, copying the store writes less.

## Snapshot repair

- Rejected: making a new local base and dropping the older files. It needs no peer, but the node would lack manifests that
  its peers hold, and could not be a source until its next flush.
- Chosen: copy the damaged delta or base from a peer with the same retention, and derive manifests locally. Work on a base
  ends when it expires, which under load takes at most 67 s.
- Snapshot files are hard links to the store's tables, so the repair ends by checking every live table. Damage there is
  damage to the store, which still needs a rebuild.

## What failed

- The receiver resumed with the wrong peer in a test. A base has empty marker files, whose name, size and (in memory)
  time are equal on all peers. Empty files no longer identify a peer.
- A node took 16 s to stop during a bulk load: a flush was waiting for compactions, and shutdown waited for the flush.

- **Wrong guess: that one processor explained the slow digest.** A node starts with one, and with its replica closed it
  sampled its load only every 2 s. Progress reports now sample it, but the step went only from 5 to 4 s for 10 million keys.

## Measurements

Single runs; each passed the checks of `bench`.

**Loopback**, three nodes at 5,000 tx/s with 10 million keys, on a shared 32 vCPU machine at load average 23 to 34:

    ledgerkv bench --local --nodes 3 --dataset d --keys 10000000 --snapshot-interval 5000 --rate 5000 --terminals 500 \
      --warmup 40s --duration 45s --fault follower-wipe --fault-interval 45s

| Rate limit | Copied | Ledger | Base | Digest | Rest | Start to current | p99 meanwhile |
|---|---|---|---|---|---|---|---|
| 256 MiB/s | 3,303 MB | 6.7 s | 6.7 s | 5 s | 2.5 s | 20.9 s, 158 MB/s | 9.9 ms |
| 384 MiB/s (chosen), with load sampling | 3,273 MB | 5.1 s | 4.4 s | 4 s | 1.5 s | 15.0 s, 218 MB/s | 13.8 ms |

**Five separate machines** at 30,000 tx/s, as in journal/30. A plain HTTP download between two of them reached 117 MB/s.

| Keys | Limit | Copied | Time | Rate | p99 meanwhile (without a rebuild) |
|---|---|---|---|---|---|
| 45 million | 256 MiB/s | 17.0 GB | 112 s | 152 MB/s | 74 ms (63) |
| 17 million | 384 MiB/s | 8.5 GB | 131 s | 65 MB/s | 680 ms (44) |

The ledger is one TCP stream, which ran at about 105 and 75 MB/s; the base uses four. The second run's p99 is unexplained.
The copy shares the source's tunnel with its clients and its Raft traffic, which may be the cause.

Both loads ended (after 80 and 55 s) before the rebuild did. **Convergence was therefore seen only at 5,000 tx/s.**

## Limits

- The rate limit is fixed. On a link slower than it, the copy fills the link.
- A node with an outdated store keeps it until the new one is complete, so it needs space for both.
- The source keeps its pinned base until the receiver is current, which can add the size of the store to its disk use.
