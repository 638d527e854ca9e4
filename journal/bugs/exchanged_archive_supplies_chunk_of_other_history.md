# An exchanged archive supplied a chunk of another history

Case: `exchanged_archive_supplies_chunk_of_other_history`. A model tester found it.

**How it showed.** The archive's path showed an earlier deployment for 5 s. A repair installed its shorter first chunk, and every later repair failed.

**Cause.** The start of a run of missing files was installed unauthenticated, and one earlier match of the location permitted that for the life of the process.

**Fix.** A copy that may come from an archive must be a prefix of the local Merkle tree. If local chunks of that proof are damaged, the node reads the source's later chunks up to a boundary that it can prove. This replaces [the required match](repair_installs_chunks_of_other_history.md), so a node can again get a chunk from the archive that it needs in order to open.

**Failed attempt.** With the rule applied only to the node's own archive, the case still failed: the peers [served the same chunk](exchanged_archive_answers_with_other_history.md) from theirs. It now covers every peer that does not state that its files reach back to the chunk.

**Tests.** `catchup/TestRepairInstallsOnlyAuthenticatedChunksFromTheArchive`, and the mutation `repair-source-unchecked-history`.

**Cost.** A run of missing files is read about twice. The repair waits if such a source, which includes a peer of an earlier release, lacks a chunk of the proof.
