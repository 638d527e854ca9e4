# Bounding the archive's lag

## Problem

Only sealed chunks were archived. At one handoff a second, a 64 MiB chunk takes two days to fill, and the archive restored nothing of it.

## Options

| Option | Verdict |
|---|---|
| Seal chunks by time | Chunk boundaries must not depend on timers; a record for it would change the format and make 10,000 chunks a day |
| Upload the open chunk again, as a backup does | 32 MiB on average every few seconds |
| Upload each new run of frames | Up to 80,000 objects per chunk, each a request in a restore |
| The same, and merge a suffix once it is eight times its largest member | Chosen. The merge is made from the local ledger, and the policy needs only a listing, so any node continues it |

The merge policy over one 64 MiB chunk, simulated in `TestMergesOfAFullChunkAreBounded`:

| Increment size | Most objects | Uploads per byte |
|---|---|---|
| 800 B | 37 | 5.7 |
| 0.8 to 1.8 kB | 38 | 4.7 |
| 0.8 to 101 kB | 33 | 3.6 |

An increment ends with a checkpoint record, so it carries its own signature. Other nodes compare only that last frame, and the
whole object once if it lives until an inspection. A reader holds the increments in memory from its listing on, because the
nodes delete them long before an audit gets there. Release 0.1.0 ignores the directory, so increments need no cluster version.

## Measured

Five processes and a directory archive on a shared, busy machine; one run each. The lag is the age of the oldest committed version that
no node reported as restorable, sampled from outside. The runs at 30,000 tx/s killed the leader every 3 s in their second half.

| Load | Turn of the first and second member | Largest lag | Increments of the second member in the first 25 s |
|---|---|---|---|
| 5 writes/s | 3 s, 4.5 s | 3.8 s | Not recorded |
| 30,000 tx/s | 3 s, 4.5 s | 8.4 s | 130 MB, beside 259 MB of the first |
| 30,000 tx/s | 1.5 s, 5.5 s (chosen) | 7.9 s | 0, beside 293 MB |

## Wrong guesses

- 1.5 s between two members was expected to suffice. Two poll phases and the transfer take longer.
- At full load, chunks were expected to make most increments unnecessary. A chunk fills in 5 s and is archived later still, so
  nearly every byte is uploaded twice. Skipping increments when a chunk is about to fill would leave no time for a takeover.
