# A chunk that the peers had pruned was never repaired

Cases in `tests/cases/09-disks`: `damaged_chunk_is_not_repaired_from_archive`, `missing_chunks_that_peers_pruned_stop_pruning` and
`damaged_chunk_that_peers_pruned_prevents_start`. A model tester found them. No release had the bug.

**How it showed.** With an intact archive, a node answered 503 for the chunk's records, stopped pruning or, if the chunk held its flush point, never served again.

**Cause.** A repair asked only peers, which served a pruned chunk from the archive. Commit 27147523
[verified a chunk while sending it](large_chunk_is_never_copied.md), with a function that reads only local files. That was unintended, and no test covered it.

**Fix.** A peer serves a pruned chunk again. It authenticates each block as it sends it, so no verification of the whole chunk delays the first byte.
A repair also reads the node's own archive, and compares the attested digest. That covers the only voter, and peers that are down or still copying old chunks.
The order is: peers with a local file, the archive, the other peers. So a hung archive delays no repair for which a peer has the file.

**Tests.** `catchup/TestRepairUsesAnySourceThatHasTheChunk`, `archive/TestArchiverSuppliesOnlyAttestedChunksForARepair`, and the mutations `repair-source-*`.

**Cost.** With an archive, a repair sends one more request per peer and chunk.

**Limits.** A peer of an earlier release does not say what it has pruned, so its hung archive can cost 5 s. A node that needs the chunk in order to open waits while no source has it.
Since [a later fix](repair_installs_chunks_of_other_history.md), its own archive is no source for such a node after a restart.
