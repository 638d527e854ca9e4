# No restore read the increments after a skipped last chunk

Case: `skipped_last_chunk_makes_archive_unrestorable`. Found by a model tester.

**How it showed.** `accept_loss_through` skipped the newest sealed chunk. `restorable_version` then covered the later writes, but `restore --accept-missing-history` failed until the open chunk was full and archived.

**Cause.** The writer starts its increments after the skipped chunk. The reader assembled them only from the end of the last archived chunk.

**Fix.** Once repeated listings confirm a gap, the reader resumes at the next increment that starts a chunk. `restore` and `recover` treat that gap like one between sealed chunks, and an audit fails unless it starts after the gap.
After any gap, both commands search the increments for revocations. They did so only after damage at the end, which omitted the increments of a skipped chunk.

**Test.** `archive/TestReaderResumesAtTheIncrementsAfterASkippedChunk`, `backup/TestRevocationInAnIncrementOfASkippedChunkStaysInForce`, and the mutations `archive-gap/assembly-ends-at-skipped-chunk` and `archive-gap/audit-passes-gap-in-increments`.

**Cost.** With such gaps, a reader holds up to about three more chunks in memory. No format changed.
