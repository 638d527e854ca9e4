# A restore shared chunks whose attesters the new cluster did not know

Case: `restore_shares_chunks_attested_by_later_members`. Found by a model tester.

**How it showed.** After `restore --to` with the same archive, histories got 503 and backups failed.

**Cause.** Only the names of attestations were checked, and the new genesis has no key of a member that joined after the kept version.

**Fix.** Sharing ends before the first chunk with an attestation that the kept chain does not verify, or without the attested size. `recover` also reads each archived chunk that a survivor still has. The later chunks are copied and attested by the new nodes.

**Test.** `tests/TestRestoreSharesNoChunkThatALaterMemberAttested`, and the mutation `restore-source/shares-unknown-attester`.

**Cost.** A restore reads every attestation of the shared chunks, 32 at a time. A restore from a backup does not notice an altered object of the right size; the new nodes' scrub does.
