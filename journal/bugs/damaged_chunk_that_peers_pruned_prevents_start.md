# A damaged chunk that the peers had pruned prevented a start

Case: `damaged_chunk_that_peers_pruned_prevents_start`. Found by a model tester.

**How it showed.** With one inverted byte in the chunk of its last flush point, a node waited for a peer for ever, although the archive had that chunk.

Its cause, fix and tests are those of [a repair that ignored the archive](damaged_chunk_is_not_repaired_from_archive.md).
