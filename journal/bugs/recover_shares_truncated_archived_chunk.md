# recover gave up an intact chunk for an empty archived object

Case: `recover_shares_truncated_archived_chunk`. Found by a model tester.

**How it showed.** `recover` exited 0, and histories got 503.

**Cause.** Shared chunks were accepted by name.

**Fix.** Sharing ends before the first chunk with an attestation that the kept chain does not verify, or without the attested size. `recover` also reads each archived chunk that a survivor still has. The later chunks are copied and attested by the new nodes.

**Test.** `tests/TestRestoreAndRecoverShareNoDamagedChunkThatTheirSourceHasIntact`, and the mutation `restore-source/shares-damaged-chunk`.

**Cost.** A restore reads every attestation of the shared chunks, 32 at a time. A restore from a backup does not notice an altered object of the right size; the new nodes' scrub does.
