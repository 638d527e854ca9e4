# The archive's disk traffic

Every run was on a shared host, once. Byte counts do not depend on that.

## The floor

Passes over each byte of the ledger in a cluster of five, counted from the code. An archived byte is 0.8 of a ledger byte with random values.

| Pass | Before | After | Floor |
|---|---|---|---|
| Local reads for uploads | 2 | 2 | 1 |
| Local reads for attestations | 4 | 0 | 0 |
| Writes to the archive | 1.6 | 1.6 | 0.8 |
| Read-back | 0.8 | 0.8 | 0 |
| Reads before pruning | 4 | 0.8 | 0.8 |
| Total | 12.4 | 5.2 | 2.6 |

At the profile's 15.6 MB/s, that is 193 MB/s before and 81 after. The floor would compose a chunk from its increments, which a directory cannot do without
a copy, and would delete the increments before anyone has decompressed the chunk. I kept both passes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A node's own hashes | From memory, as the chunk is written. That took 0.83 s of 59 s in a follower's profile | Hashing the file without the Merkle check: an altered file would be attested. The local scrub now finds local damage alone |
| The read before pruning | One member reads, and stores an unsigned marker for five minutes | A signature or a majority: whoever can forge a marker can delete the chunk after any read. A message between nodes: it would not show that both use one location |
| Chunks before version 100,000 | Compressed, if the chunk size is 8 MiB or more | Leaving them: a load of 16 million keys ends near version 20,000, and all five nodes read each of its chunks back |
| Reads of pruned records | Pooled buffers, and read-ahead only after eight segments | |

The last row was not measured.

## Measured

Bytes per handoff and replica in the profile, from the row `processed`. Pruning follows the bases, so it varies between short runs.

| Build | Chunk uploads | Attestations | Pruning |
|---|---|---|---|
| Before, catching up with a load | 485 | 372 | 400 |
| After, five runs without faults | 176-192 | 76-241 | 0-135 |
| After, with leader kills directly after a load | 306 | 393 | 0 |

One read-back is 82 bytes. The rest of the attestations is probably chunks from before a start, which a node must read.

With `--values json`, the chunks of a load took 99% of their size before and 18% after. Chunks of handoffs, with the profile's random documents, took 23 to 30%.

The uploader spent about 14 s of CPU time in 30 s, of which 3.9 s compressed and 2.6 s read objects. That is 3% of the cluster's.

## Two faults of separate attestations

Attesting apart from uploading widened the time in which a chunk is stored without an attestation. Two process tests then failed, once each.

- `TestBackupModel`: a restore left such a chunk in its parent's archive, where no node of the new ledger could find it. A restore now shares only attested chunks, and copies the others.
  It checks that an attestation is listed. One that is damaged, or only by a member that joined after the restored version, is found by the new cluster's scrub.
- `TestRestoreFromTheArchive`: a backup took an archive with only chunks for a backup's location. The description now says that nodes wrote it.
