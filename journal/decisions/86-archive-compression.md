# 86. A smaller and steadier archive

## Problem

A cluster archives 1 TB a day, and the target with JSON values was a third of that. Each byte was also transferred many times, in bursts on
all nodes at once, through the page cache.

## The floor

Computed from the generator, a JSON handoff of 1,029 B has about 180 B (17%) that no general compressor removes: two values of 41 B, a salt and two
replaced hashes of 72 B, and 26 B of keys and numbers. With random values it is 354 of 449 B (79%). Block hashes could be recomputed, but are 0.6 B a record.

## Designs

`go run ./experiments/archivecompression CHUNK`, on one 12 MiB chunk of each value set of the production profile, without its documents. Times are µs per
handoff to compress and to decompress: the shortest of five runs on one core of an overloaded machine.

| Design, segment size | JSON: size | Time | Random: size | Time |
|---|---|---|---|---|
| Rows, S2, 64 KiB | 45.7% | 1.8, 0.7 | 91.2% | 0.6, 0.2 |
| Rows, Zstandard fastest, 64 KiB | 33.8% | 5.3, 1.2 | 88.5% | 3.6, 0.3 |
| The same, 1 MiB | 32.9% | 4.8, 1.5 | 88.1% | 2.6, 0.2 |
| Rows, Zstandard default, 1 MiB | 32.7% | 7.3, 1.6 | 87.5% | 6.2, 0.2 |
| Rows, Zstandard better, 1 MiB | 31.3% | 33.9, 1.0 | 87.2% | 29.5, 0.2 |
| Columns, digits apart, Zstandard fastest, 64 KiB (chosen) | 26.2% | 6.8, 2.8 | 79.7% | 1.5, 0.8 |

The profile's random documents add 70 B a handoff at full rate, which puts every row design above a third. A sample of 1,024 bytes decides that a column is random,
so the 1.5 µs go to parsing, keys and names. Moving digits out of the text can hurt where numbers repeat, so each column tries both methods every 64 segments.
Large segments gain a point, and a history read pays for a whole one: by the table, 0.18 ms for 64 KiB of JSON.

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Object name | The same; readers look at the first bytes | A suffix: two builds could each create one, and every lookup would try three names |
| Checksums | A CRC of each segment's content | None: recomputed frame checksums would make damage look like another history |
| The digest that precedes an upload | A buffer of at most 65 MiB, and further passes beyond it | A temporary file: more writes, and impossible on a full disk |

## Transfers

Passes over each byte in a cluster of five at full load, counted from the code:

| Pass | Before | After |
|---|---|---|
| Reads of a local ledger | 8 | 6 |
| Writes to the archive | 2 | 2, compressed |
| Reads of the archive, without the scrub | 11, and the increments at each inspection | 6, compressed: one read-back, and one per node before it prunes |

The second upload stays. A chunk fills in 4 s and is signed, noticed and uploaded about 3 s later, which leaves no time for a takeover within 10 s,
and none for pacing. Composing the chunk from its increments in the bucket would remove it; that was not built.

A member now counts a chunk as archived on another member's read. Damage after that read is found before pruning, or by the scrub, as damage a few seconds later always was.
A listing no longer shows that a compressed chunk is truncated, unless it is smaller than its index.

## Five processes

30,000 handoffs/s for 30 s with a directory archive, on a shared, busy machine; one run each, so no commit wait is reported. No node pruned in that time.
Transfers are `archive_processed_bytes_total`, which omits the local reads of increments. The lag was sampled from outside.

| Random values | Before | After |
|---|---|---|
| Transfers of the uploader | 1,758 MB | 1,228 MB |
| Transfers of each other node | 683 MB | 348 MB, with its last chunk in progress |
| Archived and local chunks in the page cache at the end | 1,915 MiB | 263 MiB |
| Largest lag | 4.1 s | 4.7 s |

With JSON values, the compressed chunks of the production profile took 31.1% including its documents, at a largest lag of 5.6 s. The other nodes were two chunks
behind the uploader, and two thirds of the local chunks were in the page cache at the end; the cause was not examined. Plain JSON handoffs with the leader killed every 3 s took 23.7%, at 7.0 s.

## Wrong guesses

- Pacing was expected to be independent of the takeover. The second member took a paced upload for a failed one, and from then on both uploaded every chunk.
  It now waits longer while the lag is low, and stops when the first has caught up.
- Higher Zstandard levels were expected to reach the target. Six times the CPU time gained 1.6 points.
