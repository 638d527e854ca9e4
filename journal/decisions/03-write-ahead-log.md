# The write-ahead log

## Problem

Every commit waits for one log sync on a majority: about 2,000 appends a second of 1 to 200 KB. An earlier
prototype measured a p50 of 0.36-0.38 ms for 8 KiB into already written blocks and 0.62-0.79 ms when extending
a file, so segments are recycled. Recycling leaves stale records in a file, and recovery must tell those, and a
torn last write, from corruption of acknowledged data.

## Buffered or direct I/O

A throwaway program: five threads in a closed loop, each overwriting its own 16 MiB file; ext4, virtual disk,
32 vCPU. The bulk writer appends and syncs 1 MiB, then sleeps 2 ms. Modes alternate, three runs of 0.6 s each.
The machine was shared, so the figures are rough. Ranges over the runs, in µs; CPU is per append.

| Size | Bulk writer | Mode | p50 | p99 | CPU |
|---|---|---|---|---|---|
| 8 KiB | no | buffered, fdatasync | 322-429 | 621-1,641 | 71-110 |
| 8 KiB | no | O_DIRECT, fdatasync | 320-395 | 602-2,191 | 48-89 |
| 8 KiB | no | O_DIRECT, O_DSYNC | 307-380 | 608-1,620 | 51-80 |
| 64 KiB | no | buffered, fdatasync | 404-543 | 878-1,830 | 101-123 |
| 64 KiB | no | O_DIRECT, fdatasync | 432-626 | 1,028-3,305 | 82-123 |
| 64 KiB | no | O_DIRECT, O_DSYNC | 415-537 | 917-2,115 | 79-108 |
| 8 KiB | yes | buffered, fdatasync | 431-454 | 1,170-2,064 | 100-110 |
| 8 KiB | yes | O_DIRECT, fdatasync | 353-401 | 1,232-2,100 | 64-82 |
| 8 KiB | yes | O_DIRECT, O_DSYNC | 376-660 | 1,249-3,946 | 66-111 |
| 64 KiB | yes | buffered, fdatasync | 429-518 | 1,135-2,287 | 103-121 |
| 64 KiB | yes | O_DIRECT, fdatasync | 391-707 | 1,114-3,236 | 70-123 |
| 64 KiB | yes | O_DIRECT, O_DSYNC | 412-625 | 1,259-3,236 | 78-110 |

Direct I/O typically saves 20 to 30 µs of CPU per append, about 5% of one core at 2,000 appends a second, and
roughly a tenth of the p50 at 8 KiB. It shows no gain in p99, nor in latency at 64 KiB. Buffered I/O was chosen:
p99 is the goal, the page cache serves a lagging follower and a restart without disk reads, and production runs
the same `vfs.FS` calls as the simulator. Groups are block-aligned, so direct I/O would need no format change.

## Where the segment order is stored

These options were compared by reasoning; only the last was built.

| Option | Consequence |
|---|---|
| In the file name | Rotation needs a rename and a directory sync inside `Append`. |
| In a header written with the first group | Rotation is free, but a corrupt header resembles an unused spare, and a missing first or last segment resembles a shorter log. |
| In a manifest that also lists the spares | Rotation is free and every missing or truncated file is detected. `Trim` and `Reset` are one atomic rename, at two syncs each, outside `Append`. |

The manifest is a single point of failure, so its file holds two copies. If both are lost, recovery still reads
the term, vote and metadata from the segments.

## Smaller decisions

- **A random salt per use of a file.** A counter is predictable, so a client could store a value that looks like
  a future group. The salt affects only the bytes on disk, never control flow, so simulation stays deterministic.
- **Groups are padded to 4 KiB.** An append then never rewrites a block of acknowledged data, and recovery looks
  for headers only at block boundaries. The disk writes whole blocks either way.
- **The hard state is in every header.** After damage, any readable header gives a term and a vote. The commit
  index comes from the valid prefix only: a later one may refer to entries that overwrote those of the prefix.
- **Recovery zeroes the header of a dropped group.** Otherwise two torn attempts at the same group can combine
  into an intact one. It also rewrites the last group, since a failed fsync can leave unwritten pages marked clean.
- **Per-entry checksums exist only in memory**, computed from verified groups, so a read verifies one entry alone.

## Result

`go test -bench . -benchtime 2s ./internal/wal`, one writer, one run, shared machine:

| Entry | p50 µs | p99 µs | MB/s |
|---|---|---|---|
| 1 KiB | 113 | 238 | 8 |
| 8 KiB | 108 | 227 | 71 |
| 64 KiB | 139 | 289 | 438 |
| 200 KiB | 227 | 531 | 829 |

`Open` replays 5.3 GB/s from the page cache and allocates 1.4 MB for a 256 MiB log. A cold read was not measured.

Five mutations were each caught by a test: ignoring the salt, keeping a dropped header, skipping the syncs in
`Open`, and skipping the directory sync after a segment is created or after the manifest is renamed.
