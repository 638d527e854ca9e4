# One torn chunk write stops the soak's discards, and each later start reads that chunk again (open)

Case: `torn_chunk_write_stops_soak_discards`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault. SIGKILL interrupts a write to the open chunk. The node later prunes that chunk and restarts.

**Promise:** OPS-5, docs/internals/benchmark.md#soak. It is the probable cause in journal/decisions/370, whose files I have not seen: discards stopped while the nodes' disks stayed level.

**Observed:** 31 of 112, 31 of 110 and 52 of 113 chunks were discarded (3 of 3 runs). The controls discarded over 90%. Archiving and pruning kept up in every run. The case appends the fragment itself; one timed SIGKILL left such a file, and 137 untimed ones left none. Without the soak, each of three restarts linked the fragment and read its archived chunk again.

**Cause:** internal/storage/chunkstore/files.go:89 keeps the torn tail in `ledger.damaged/`. At every start, internal/server/node/replica.go:103 links it into `ledger.detached/`, although it holds no record. Only a read of the archived chunk removes the link (internal/storage/archiver/pruner.go:163), and the soak has deleted that chunk. internal/testkit/bench/soak_ledger.go:82 then ignores that node's `pruned_version` for good.

**Elsewhere:** in production, each start reads one archived chunk per past torn write before it prunes, until somebody deletes the originals.

**Fix hint:** do not link a file without an intact record, or delete the original with its link. The soak should ignore detached files of discarded chunks, and report why discards stop.
