# Pruning: the local state, catch-up and start-up

## Problem

After pruning, a node must start, repair and rebuild a peer without the archive, and its start-up time and memory must
not depend on the ledger's length.

## Decisions

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| What a node remembers | One file, `ledger.pruned`: the header of the first local chunk. It is synced before the first deletion | A list of pruned chunks: 4.5 million entries a year. Inferring it from the first file: lost chunks would look pruned |
| How far to prune | Not past the store's oldest base or its durable checkpoint | The retention alone: a restart would need roots from the archive |
| A rebuilt node | Starts at a header from its peer, without contacting the archive. The next root check covers that header | Checking the archive first: an outage would stop rebuilds |
| A stale node's chunks before the gap | Moved to `ledger.detached`, and deleted once each is a prefix of its archived chunk | Deleting them: nobody has compared them, and they may be evidence |
| A catch-up that dies after the skip | The replica does not open until its store has passed the pruned versions | Opening it: applying the log would read the archive. The price is that this node does not vote meanwhile |
| A pruned directory in an audit | Exit status 2 with the marker beside it; otherwise a failed check with a hint | Passing from the first file: deleting a prefix would pass |
| Scrub position | Saved every 5 s and at shutdown, never past known damage. The rest of an interrupted pass is followed at once by a whole one | |

## Start-up and memory

One node with 2 KiB chunks and a directory archive, on a shared machine. Time runs from exec to `/readyz`; processor
time and private memory are read 0.5 s later. Medians of four or five restarts.

| Chunks written | Unpruned: ready, CPU, private | Pruned: local files, ready, CPU, private | Cold read of a pruned root |
|---|---|---|---|
| 850 | 95 ms, 69 ms, 8 MiB | 418, 85 ms, 69 ms, 8 MiB | 3.0 ms |
| 9,031 | 104 ms, 86 ms, 9 MiB | 475, 65 ms, 58 ms, 7 MiB | 3.1 ms |
| 95,164 | 363 ms, 210 ms, 19 MiB | 238, 100 ms, 66 ms, 8 MiB | 3.4 ms |

`go test ./internal/chunkstore -run xxx -bench 'Open$' -benchmem`, at a load average above 100:

| Chunks | Unpruned: time, retained | Pruned to 100 files: time, allocated |
|---|---|---|
| 1,000 | 2.4 ms, 16 KB | 1.7 ms, 39 KB |
| 10,000 | 12.8 ms, 94 KB | 2.3 ms, 39 KB |
| 100,000 | 117 ms, 811 KB | 8.8 ms, 40 KB |

Pruned, both are flat, apart from an ext4 directory that does not shrink. **Unpruned, they are not**: one listing costs
about 1.2 µs per chunk, and 8 bytes per chunk stay.

Changed before these figures, and not measured separately: parsing a name no longer formats it again, names are sorted
as integers, and scrub and repair no longer copy the whole list. Changed after them: the directory is read in batches.
With 95,229 chunks a node then took 175 ms and 15 MiB, against 62 ms and 12 MiB with 848, on a quieter machine and with
the default snapshot interval. So the excess memory fell from about 11 MiB to 3.

Not built: an index that avoids the listing. Recovery uses the listing to find what a power loss left, such as open files
after a gap and renames that persisted out of order. An index would be trustworthy only after a clean shutdown, and
100,000 real chunks are 6.7 TB on one node, for which 0.1 s of a 2 s budget seemed the better trade.

Left out of the medians: the first restart after each bulk load took 4.6 to 14 s, pruning or not. The later ones did
not, so it is presumably the replay of log that had not been flushed.
