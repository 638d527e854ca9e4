# `recover` ignored the last copy of a chunk in `ledger.detached`

Case: `recover_ignores_detached_last_copy`. A lead of a model tester, reproduced by a model developer.

**How it showed.** The archive's copy of a chunk was damaged, and the survivor had it intact in `ledger.detached`. `recover` failed, and offered only to drop that chunk and all earlier records.

**Cause.** It listed only `ledger/` of each survivor.

**Fix.** The replay and the copy of the earlier records also read the detached chunks, and authenticate them like any other copy.

**Test.** `backup/TestRecoverReadsDetachedChunks`, and the mutations `restore-source/detached-chunks-not-replayed` and `restore-source/detached-chunks-not-copied`.

**Cost.** With the parent's archive, `recover` reads the archived chunks from the first detached one on before it shares them.
