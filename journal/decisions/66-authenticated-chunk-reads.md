# 66. Authenticated chunk reads

## Problem

A frame's CRC was all that protected a local read, and one member's attestation a pruned one. A value altered in a sealed chunk
came back from history, `as_of` and watches. So did a chunk that was added to the archive under a removed member's key.

## Options

Only the last was built. The other figures are estimates from the format.

| Option | Cost | Why not |
|---|---|---|
| Verify a whole chunk at its first read | 64 MiB of hashing | Misses a change after that read |
| Attestations of a majority | Three small reads | Pruned chunks only. Rebuilt nodes attest nothing, and removed keys accumulate |
| The next checkpoint record | Finding it takes up to 15,000 records | The unsigned tail needs a second mechanism, and a majority of old keys could forge it |
| A file of every chunk's root, or of every leaf hash | 32 B per chunk, or 83 GB a day | Grows with time, needs authentication itself, and is missing after a catch-up that skips |
| A path to the tree in memory through later chunk headers | At most one chunk per level of the tree | Chosen: no format change, and equal for local and pruned chunks |

The tree of size `s` is a prefix of every header from `s` up to `s + lowbit(s)`. The chunk that holds that last version
therefore authenticates it, and is authenticated in the same way. A first design authenticated each chunk of the path as a whole.
A chunk's last version has a small lowest bit, so that path visited every chunk. It must use the shortest prefix that covers the version.

The price is availability: a lost header or footer blocks the reads whose paths cross it until it is repaired. Right children appear
in no header, so no path avoids them. Receipts already had that dependency.

Caching a chunk's block hashes would take 97 KB. The cache holds one digest per 64 index entries instead, about 5.5 KB a chunk with its two trees.

## Measurements

`go test ./internal/storage/chunkstore -run xxx -bench Lookup -cpu 1`: three alternating runs on a shared machine, with SHA
instructions and everything in the page cache. One goroutine runs, so the times approximate CPU per operation.

| Read | Before | After |
|---|---|---|
| A random record of 400 B in 1 GB | 12-14 µs | 65-72 µs |
| Beside one record of 1 MiB, first time | 19-24 µs | 1.1-1.3 ms |
| The same, repeated | 17-25 µs | 65-71 µs |
| Beside 62 records of 1 MiB, first time | 0.6-1.3 ms | 65-90 ms |
| The same, repeated | 1.1-1.2 ms | 54-65 µs |
| An inclusion proof | 1.9-2.0 ms | 1.8-2.1 ms |

The format stores no hash below a block, so a read hashes 64 records. The leaves of large records are cached, which is the whole
difference between the first and the repeated rows. Without that cache, a watch would hash such a block once per record.

## What the first version missed

The tree in memory is rebuilt from the open chunk at each start, so it is only as good as that file until something confirms it.

- The log's replay skipped records that the ledger had. It now compares their bytes.
- A record appended to the file of a stopped node was never replayed, and watches served it. Watches and backups now end at the last confirmed record.
- A read that found an altered open chunk made the node reopen it, and accept it, because its checksums were valid. `Close` now cuts the file there.
- The term and the time in a header are outside the tree. They are compared with the previous record if that is readable, and not for
  the first local chunk. No read uses them.

An open chunk that is altered while the node is stopped makes the node refuse service as diverged; it is not repaired automatically.

The audit had two separate faults. Its binary search skipped one of two chunks that start at the first version, and with a
directory it never read the archived chunks in that directory's range.
