# 61. Reading damaged sources

## The problem

`recover` used one survivor as a whole. One inverted byte in a table failed it although the ledger verified, because snapshots are hard links to the
store's tables. The opposite fault existed too: it took any failed check near the end of a ledger for a torn write, and `restore` did not notice a
missing tail. Both then kept fewer records with exit status 0.

## The unit that must be intact

| Unit | Fails when |
|---|---|
| A survivor | Each survivor has any damage |
| A chunk | Each copy of one 64 MiB chunk has any damage. A small ledger is one chunk |
| **A record** | Every copy has lost the same record |

Ledger bytes are a function of the records, so a record has the same offset in every copy. The reader takes each frame from the first copy whose
checksum holds, or from a write-ahead log, and recomputes headers and footers. It excludes a copy whose header or previous frame is valid but
different, and signatures check the result. Restore, recovery and the copy of the earlier records share this reader.

## Which state to start from

No signature covers a survivor's store. A recovery therefore tries the signed snapshots of `--history`, then the genesis record, and a store only
with `--accept-unsigned-state`. A dry run over 1.06 million records took 11.0 s of CPU from the genesis record and 6.0 s from a snapshot, in single runs
on a shared machine. A replay grows with the ledger, so a large cluster needs `--history`. It also lacks the refusals that the log no longer has.

## Evidence of later records

| Source | Evidence |
|---|---|
| Backup | The names of chunks, of tails and of the record of the last run |
| Archive | Increments after a gap |
| Survivor | The names of chunks, the log's last record, and valid frames after the damage in an open chunk |

With such evidence the command fails, and names the flag that accepts the loss. A torn write has no valid frame after it, or the log covers it.

## Limits

- If the newest objects of a location disappear together with the record of their run, it looks like an older backup. The next backup repairs it.
- A damaged write-ahead log is read up to the damage. The output reports that survivor as missing, but the command needs no flag.
- A record before the snapshot but in the same chunk is still needed, for the Merkle root. The block hashes of a sealed chunk's footer could bridge it.
