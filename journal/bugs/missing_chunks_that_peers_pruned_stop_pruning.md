# Missing chunks that the peers had pruned stopped pruning

Case: `missing_chunks_that_peers_pruned_stop_pruning`. Found by a model tester.

**How it showed.** A node that lacked two adjacent archived chunks answered 503 for their records, and never pruned again.

Its cause, fix and tests are those of [a repair that ignored the archive](damaged_chunk_is_not_repaired_from_archive.md).
