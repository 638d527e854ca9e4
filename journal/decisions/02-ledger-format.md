# Ledger format and chunk store

## Problem

Replicas' chunk files must be equal byte for byte, whatever the batching, restarts and elections (F2 is a boundary that
shifts for good). Appending is on the apply path of every replica. History, receipts and checkpoint signing need a record
or a tree root at an arbitrary version, in a ledger that grows by 12,000 chunks a day, with flat memory and start-up time.

All timings are from the packages' benchmarks: three runs of 0.25 s on a shared 32 vCPU AMD EPYC virtual machine with other
work running, 400-byte records, files in the page cache. They are rough.

## Boundaries

`ledger.ChunkBuilder` is the only code that knows the boundary rule. It takes the frame itself rather than a size, and
only that of the next version, and the chunk store gives it committed records only. No size is recorded for a speculative
record, so a rollback has nothing to undo. The auditor runs the same type and compares bytes.

The limit includes header and footer, so the boundary is known only when the next record arrives. Consequence found while
writing the append path: a gap must be rejected before the capacity check, or a wrong frame completes a chunk early.

## Merkle tree

| Option | Per 400-byte record | Allocations |
|---|---|---|
| `compact.Range` of transparency-dev/merkle | 1,021-1,169 ns | 5 |
| Fixed array of 64 subtree roots (chosen) | 649-667 ns | 0 |

The goal was 0.3 µs. That guess ignored the record size: a 400-byte leaf is 7 SHA-256 compressions and its parent node 2
more. Tests compare the roots with x/mod/sumdb/tlog and with transparency-dev/merkle at every version.

## Random access

| Option | Cost | Verdict |
|---|---|---|
| Scan the chunk | 116-136 ms for 64 MiB, with hashing | Too slow for a receipt or a history page |
| Offset and tree hashes per record | About 68 bytes per record, 17% (calculated) | Not built |
| Separate index or tile files | More files to sync, archive, compare and repair | Not built |
| Footer entry per 64 versions (chosen) | 40 bytes per block, 0.16%; one record in 55 µs, any root in 0.46 ms | |

Each entry has its own checksum, so a lookup verifies what it reads. The index is addressed from the end of the file, and
a file that is shorter by a multiple of 40 bytes would yield valid entries of the wrong blocks; the trailer is therefore
verified first. Only the open chunk's index is in memory; a sealed chunk costs 8 bytes.

## Header

- No starting state digest. The chunk store would have to decode and hash every write a second time on the apply path. The
  digest is a sum, so the auditor adds per-chunk differences afterwards instead.
- The magic and format version have their own checksum. With one checksum over the whole header, a reader cannot tell a
  newer format (refuse to start) from a flipped bit in the version field (repair).

## Durability

An append costs 0.83-0.97 µs per record in batches of 100, page cache writes included, so 300,000 records/s take under a
third of a core. Appends do not fsync: a completed chunk keeps its `.open` name until `Sync` seals it on another goroutine.
The exception is backpressure at 512 pending chunks, which bounds file descriptors.

The order is: fsync the files, fsync the directory, rename, fsync the directory. The first directory sync looks redundant.
Without it a power loss can keep a later chunk's rename and drop an earlier chunk's entry, which looks like a lost sealed chunk.

A gap before an `.open` file is ambiguous: a deleted sealed chunk, or a pending one that a power loss dropped.

| Option | Result |
|---|---|
| Keep the open chunk and list the gap for repair | After a power loss on all nodes no peer may have the chunk, and the WAL replay skips it as already present |
| Record the sealed end in a marker file | Removes the ambiguity, for another file and fsync per seal. Not built |
| End the ledger before the gap (chosen) | Always a prefix; at worst the open chunk is fetched again |

`vfs.FS` has no truncate, so a torn tail is removed by copying the valid prefix and renaming it. That is at most one chunk,
after a torn write only. Excluded bytes are kept in `ledger.damaged/`, since damage can precede synced records.

Open also compares the genesis record. With the right ledger ID and a smaller configured chunk size, recovery would take
valid records for boundary violations and cut them off.

## Checks

The crash test clones the file system before every operation, with 0, 50, 85 and 100% of unsynced data surviving, also during
recovery, and requires every synced record and identical final files. It fails when the chunk fsync, the directory sync before
several renames, or the fsync of the truncated copy is removed. The last mutation survived at first, because Pebble's syncing
file wrapper also syncs on Close; that second sync is now off.
