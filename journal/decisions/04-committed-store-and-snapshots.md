# Committed store and snapshots

## Problem

A snapshot every 50,000 versions is one every 1.7 s, on up to 200 GB of state. Each must be restorable and
equal on all replicas, so its cost has to follow the change and not the state.

## Options

The design prototypes measured, per handoff and replica, on 0.5 GB of state:

| Option | CPU | Written |
|---|---|---|
| Pebble batches, no snapshot | 16-22 µs | 1.2 KB |
| Pebble batches, flush and checkpoint per snapshot | 17-21 µs | 1.5 KB |
| Sort the interval into one sstable and ingest it | 12-17 µs | 0.9-1.1 KB |

Chosen: sort and ingest. The sstable is also the snapshot delta and the unit of catch-up, and the on-disk store
is always at a flush point, so recovery needs no second WAL.

- A hard-linked checkpoint every 32 flushes is the base. Retention is in the metadata row, so it follows the log.
- Open ingests a delta that was complete at the crash. Two such deltas mean that Pebble lost data (it reads a
  corrupt MANIFEST tail as a torn write), which is reported as damage.
- A point read holds no lock during I/O. It repeats if a later flush point was ingested meanwhile.
- A rebuild assembles a whole data directory with the ordinary flush code, and commits with one rename.
- Ingest never triggers Pebble's write stall, so a flush waits while L0 has 32 sublevels.

## Tuning

`go test ./internal/store -run - -bench Handoff -benchtime 4000000x`: 1,000,000 preloaded keys, then unpaced
handoffs. One run each, all six at once with `GOMAXPROCS=4`, on a shared 32 vCPU machine at load average 18 to 68.
**Times are rough.** Bytes are low where compaction was still behind at the end (see the sublevels). A delta is
234-243 B per handoff.

| Variant | Compaction B | CPU µs | Get present / absent µs | L0 sublevels at the end |
|---|---|---|---|---|
| Chosen: L0 threshold 12, Lbase 256 MiB, Snappy in L6 only | 704 | 15.1 | 15.8 / 19.2 | 15 |
| L0 threshold 4 | 913 | 16.8 | 13.9 / 17.5 | 19 |
| L0 threshold 24 | 497 | 12.7 | 19.7 / 15.2 | 15 |
| Lbase 64 MiB | 789 | 15.0 | 14.4 / 13.9 | 7 |
| Snappy in every level | 725 | 15.2 | 13.6 / 15.5 | 14 |
| Row blocks instead of columnar | 905 | 12.8 | 18.4 / 19.3 | 6 |

A delta spans every keyspace, so each L0 compaction rewrites all of Lbase, and the threshold decides the write
amplification. 24 writes least, but doubles the filters that a lookup probes; 12 is a compromise that a run at
the real rate on a quiet machine should revisit. The values are random, so compression gains nothing here.
Nothing was measured beyond about 1 GB of state.

Three runs of 1,000,000 handoffs, ending with 2 or 3 sublevels: 13.4-13.8 µs CPU per handoff, of which apply is
4.8-4.9; writing the flush takes 3.6-4.0 µs; Get takes 5.6-6.5 µs (present) and 9.4-10.9 µs (absent). The targets,
2.5 µs for apply and 10 µs in all, are **missed** on this loaded machine. The B-tree insert is 68% of apply.
Creating and closing an empty store on MemFS takes 1.2 ms.

## What failed

- **Wrong guess:** that inserts are slow because the keys are scattered over the Raft entries. Copying keys into
  8 KiB blocks gave 4.6-4.9 µs against 4.8-4.9 µs, within noise, and was removed. Untried: a hash memtable that is
  sorted at the flush, which would make scans expensive.
- The crash test found a database that did not open. Pebble syncs the directory once for a new MANIFEST and the
  marker that names it, and a crash clone kept only the marker. `guardedFS.Create` now syncs between them.
- Pebble calls `Fatalf` when a MANIFEST write fails. If that returns, Pebble deletes tables that the possibly
  durable record names. `guardedFS` therefore stops creating and removing files after the first write failure.
