# Catch-up, repair, scrub and a full disk

## Problem

A node can be behind every WAL, or hold a damaged store, snapshot file or chunk. It must end with the same
chunks and manifests as its peers, under the same `serve` command, while the cluster writes 30,000 tx/s.
Two hazards apply: an install that races with applies or is interrupted (H26), and a snapshot point inside a
chunk, where the receiver lacks the chunk's prefix and tree state (H27).

## Decisions

The options in the last column were rejected by reasoning; none was built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to install | With the replica closed; it then reopens like any restart | Raft's snapshot install: every queue of the apply path would need a fence, and it would be a second recovery path |
| Ledger | Frames, appended through the chunk store | Copying chunk files: needs a special case for the open chunk, which is H27 |
| Store | The deltas after the local flush point; otherwise the oldest retained base and its deltas | The newest base: smaller, but the node would lack manifests that its peers hold |
| Pipelining | One HTTP stream per file or version range; the socket buffers overlap the two sides | Parallel range requests: goroutines in `Run` would make the simulator nondeterministic |
| Retention at the source | A lease named by the receiver's node ID, so a restarted receiver finds it again | A pin per connection: retention spans at most 40 flushes (67 s), less than a 200 GB transfer |
| Identity of a partial file | Name, size and modification time, then block checksums | A content hash: the source would read 200 GB before sending a byte |
| A store that is known to be damaged, with no peer | Reopen it to vote, but never to lead or answer; a marker file survives restarts | Staying closed blocks elections and rejoin polls; serving could return a value that only the digest shows to be wrong |
| Full disk | Close the replica; resume at a tenth of the disk, at most 1 GiB, free | Resuming at the first free block flaps |

A long ledger is copied with no lease held, so that hours of transfer do not fill the source's disk. A rebuild
takes the local base and deltas where they verify: a damaged manifest costs no transfer, and a damaged delta one file.
The old store is replaced only after everything through its own index is staged, because the WAL may start there.

## Measurements

All on a shared 32 vCPU virtual machine with a load average of 58 to 180, so they are rough and low.

`BenchmarkRunOverLoopback` copies 753 MB to an empty disk: 109, 119 and 137 MB/s end to end. Three more runs, by step:

| Step | Bytes | Time | Rate |
|---|---|---|---|
| Ledger frames | 382 MB | 1.40-1.62 s | 237-274 MB/s |
| Base files | 296 MB | 0.96-1.28 s | 232-309 MB/s |
| Deltas | 74 MB | 0.26-0.35 s | 211-291 MB/s |
| Verify the base's digest | | 0.93-1.16 s | |
| Rebuild and close the store | | 2.70-2.91 s | |

Each transfer step meets the goal of 200 MB/s; the whole run does not. The last step probably waits for the
compactions that the ingested deltas start; that was not confirmed.

One run with five nodes, 30,000 tx/s offered and 27,357 committed, load average 183: a wiped node copied 1.5 GB in
23 s in a single catch-up, was current about 3 s later, and all five ledgers matched. The machine was saturated,
so that run says nothing about the effect on p99. The limit of 256 MiB/s is therefore an estimate.

## What failed

- **The WAL was trimmed past Raft's applied index.** With more than two flushes pending, the replica withholds
  apply confirmations, but each finished flush still trimmed. The next campaign scanned the "unapplied" entries and
  panicked. Three process scenarios hit it, with a snapshot every 25 versions. A flush now trims only when no
  confirmation is outstanding.
- **`pebble.Open` never returned on a full disk.** It replays its empty WAL file, flushes, and repeats a failed
  flush forever when `Fatalf` returns. The store's tests filled the disk only during a flush; a real tmpfs found
  it. The store now removes those files first.
- **The first fix for that corrupted bases.** Without the flush, Pebble has no MANIFEST writer, and a checkpoint
  taken right after `Open` got an empty MANIFEST. The store's crash test caught it. `Open` now excises an unused
  span, which writes a MANIFEST and returns its error.
- **A process test timed out without any catch-up.** Its follower restarted before the leader's flush backlog had
  let it trim, and was served from the WAL. The tests now wait for the flushes first.
- **Wrong guess: a full-disk test needs root.** The test runs itself again in user and mount namespaces, and mounts
  a tmpfs there. It is skipped where the kernel forbids that.

## Limits

- A rebuild takes the node out of service, also when only a snapshot file is damaged. It starts only once a peer
  can supply it, and a leader hands over first.
- A store is never rebuilt without a peer, so a one-node cluster with a damaged store waits.
- A source notices a table missing from its base only in its scrub. Until then receivers reject that base after
  copying it, and use the next peer.
- Frames are checked against a root after they are appended. A peer that serves forged frames with valid checksums
  makes the receiver stop as diverged.
- The scrub's position is not persistent, and at the default 8 MiB/s it reads less than a cluster at full load writes.
