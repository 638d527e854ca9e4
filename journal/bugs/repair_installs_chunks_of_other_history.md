# A repair installed chunks of another history from the archive

Case: `repair_installs_chunks_of_other_history`. A model tester found it. No release had the bug.

**How it showed.** A node that lacked adjacent chunks started before its peers, and copied those of an earlier deployment from the same output of `init`. Their boundaries differed, so each later repair failed.

**Cause.** [The repair from the archive](damaged_chunk_is_not_repaired_from_archive.md) trusted the location until a check had found another history. The start of a run of missing files is installed before it can be authenticated.

**Fix.** The archive is a source only after a check of this process has found a local root or record there.

**Tests.** `archive/TestArchiverSuppliesOnlyAttestedChunksForARepair`, and the mutation `repair-source-unchecked-history`.

**Cost.** A node that needs the chunk in order to open, or for that check, depends on its peers, as in the releases. They serve pruned chunks. The only voter is then not repaired.

**Limit.** By reading, a location that is exchanged between two checks is trusted until the next one. [A later fix](exchanged_archive_supplies_chunk_of_other_history.md) replaced this one, and removed its cost.
