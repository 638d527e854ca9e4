# One bad page on the leader damaged every replica

Case: `tests/cases/01-store/leader_bad_block_damages_all_replicas.py`. A model tester found it on commit 1ef112a.

**Symptom.** After one page of a table was copied over another, the leader found no row for four keys and committed their writes as insertions. Every scrub then reported a digest mismatch, and all nodes waited for a source for good.

**Cause.** A block's checksum covered neither its table nor its offset. The digest follows from the records, and each node attributed a mismatch to its own files.

**Fix, detection.** A tag after each block hashes the table's ID, the offset and the checksum, and the `MANIFEST` hashes the tables' IDs and sizes. A new magic number was rejected, because 1ef112a must read
the tables that its peers and archives supply; the tags lie in bytes that no location covers. A block of an older table is compared with its index key.
The scrub now also verifies the tables that are in no snapshot, which was a lead; its test fails without that step.

**Fix, containment.** A node with a mismatch stops serving and compares its state hash with the voters'. If a majority of at least two has the same rows, it keeps the difference, which later records do not change.
That also clears the markers that 1ef112a left. Backups, catch-ups and restores accept such rows if a majority has signed or confirmed them, and a restore writes the difference for the new nodes.
My first version rebuilt the store before it asked, which the process test showed.

I stopped five nodes of 1ef112a with the case and upgraded them one at a time. All five then served the 300 keys, and `backup` and `restore --dry-run` exited 0.
A node of 1ef112a opened a store with tagged tables, and rebuilt its own beside a peer of this build.

**Limits.** A wrong record that is already signed stays wrong: the history of its keys ends there, and `audit replay` reports it. In a table without tags, a lost write that leaves a block with the same size and last key is not detected.

**Tests.** `engine/TestBlockOfAnotherOffsetOrTableIsDamage`, `engine/TestMisplacedBlockOfAnEarlierReleaseIsDamage`, `engine/TestReplacedTableIsDamage`, `store/TestScrubVerifiesTablesThatAreInNoSnapshot`,
`store/TestAcceptedDigestOffsetCoversLaterRecordsAndNoOtherMismatch`, `tests/TestDigestMismatchThatAMajoritySharesIsNoDamage` and `tests/TestBackupAndRecoveryKeepALedgerWithAWrongRecord`.

**Cost.** Four bytes and one short hash per block, a scan of each block that is read from an older table, and one more pass over the state in `restore` and `recover`. I did not time them.

The first version computed a block's tag after writing the block. `vfs.File` may modify a written buffer, which its in-memory implementation does under the race detector, so
`engine/TestPagedTablesHoldRowsOfEverySizeAndEntropy` failed there. The tag is now computed first.
