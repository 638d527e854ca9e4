# A catch-up deleted the roots of the pruned chunks

Case: `catch_up_deletes_pruned_roots`. A model tester found it. It was a regression of the change that added `ledger.pruned-roots-v1`, and no release has it.

**How it showed.** A node returned with its disk intact after the others had pruned past its end. Once the archive had lost a chunk, it answered 503 for an earlier record that it had pruned itself.

**Cause.** A deferral detaches every chunk and then repeats the recovery, which took the empty directory for a new ledger and removed the roots.

**Fix.** The recovery removes the file only if the directory is empty and no marker starts the ledger at a later version.

**Tests.** The case, and `chunkstore/TestPrunedRootsAreRemovedOnlyFromANewLedger`. Mutation: `last-copy/deferral-removes-the-pruned-roots`.

**Cost.** None.
