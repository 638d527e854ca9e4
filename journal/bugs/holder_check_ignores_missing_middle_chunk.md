# A peer that lacked an old chunk counted as its holder

Case: `holder_check_ignores_missing_middle_chunk`. Found by a model tester.

**How it showed.** One unnoticed lost file on node 2, and wipes of the other two in turn, lost that chunk.

**Cause.** The check opened only the first and the last old chunk of each peer.

**Fix.** Under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md), each peer reads and authenticates its chunks, and the rebuilt node is not ready until a majority has each. The read also starts the repair.

**Test.** `tests/TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies`, `catchup/TestOnlyAuthenticatedBytesCountAsACopy`. Mutation: `last-copy/ready-without-copies`.

**Cost.** A peer that has restarted since its last scrub reads its whole ledger, at up to 384 MiB/s, before the rebuilt node is ready.
