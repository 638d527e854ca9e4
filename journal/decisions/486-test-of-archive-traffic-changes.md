# 486. Test: pruning, uploads, pruned reads and compaction

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

One find, which is no regression: `bulk_load_exceeds_lag_on_shared_archive_link` (promise). I saw no loss and no wrong answer. The machine was busy throughout.

## What ran, and held

| Change | Run | Result |
|---|---|---|
| Pruning after a restart | One node, directory and S3, 15 variants each: another history's chunk, also with its attestation, also with a damaged local chunk; an altered signature, header, body, index or trailer; a truncated, extended, empty, missing or swapped object; local damage alone; a control | Each of the 26 with a damaged archive kept the local chunk and raised an alarm. The other four pruned. I did not determine which check raised each alarm |
| | Three nodes, directory and S3: two restores with `--to` into the same archive, and three kills of all nodes per generation | The restored clusters pruned. Sampled `as_of` reads were right, receipts were served, and `audit verify` passed, without an alarm |
| Ending of uploads | Three nodes with kills and pauses: S3 with chunks of 16 MiB and 2 to 40 MiB/s per upload (78 large PUTs, 22 cut off); a directory with chunks of 128 MiB and outages | None of 820 statuses claimed more than the listing held. Every confirmed write was archived, and `audit verify` and `audit compare` passed |
| Pruned reads | 1,320 rounds of damage, reads, repair and reads, with warm and cold caches: a directory with uncompressed chunks, and S3 with compressed ones (83 rounds) | No wrong value, history without its write or invalid receipt, and no lasting failure |
| Readahead and filters | The model load on three nodes, 2.9 million writes, with evicted tables, kills, pauses and 20 periods of injected EIO or ENOMEM | No violation; the replicas' files were equal |

Smaller observations:
- After a repair of an archived object, one read can still get 503 from a cached damaged segment; the next succeeds. Side by side: 5 of 517 rounds, and 6 of 509 before these changes.
- ENOMEM from a table read ended a node twice, with exit status 1 and a clear message. It restarted without damage. Not compared with the earlier build.

## Changed tests

- `TestChunkIsPrunedOnlyAfterADurableRead`: as strict. The assertion is the same, and covers the new path and the one with known hashes.
- Mutation `footer-trusted-after-first-read`: the same comparison on the moved line, so as strict. I did not run it.
- `engine/filter_test.go`: as strict, with one more key count at the page boundary.
- Not in the notes: 38e85526 narrows `TestUploadEndsOnceAnotherMemberHasStoredItsChunk`, which is new in this round, from the alarms and frames of all nodes to those of one. It also skips half of that test and `TestMostOfASealedChunkIsNotStoredAsAnIncrement` under `-short`.

## Leads without a run

- `isLeftToUploader` now stores no increment for, or after, a sealed chunk that is more than half unarchived. If that chunk's upload keeps failing (a proxy's limit on the body size, or local damage on a single node), the archive stops earlier than before.
- Reads that the caches answer do not notice a lost footer, as documented. I did not time how long the alarm then takes.
- Not run: restores from snapshots after takeovers, power losses, standbys, and a first tier wide enough for steps of 64 MiB.
