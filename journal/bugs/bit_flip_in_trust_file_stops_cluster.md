# One inverted bit in trust.json stopped every node

Case: `tests/cases/01-store/bit_flip_in_trust_file_stops_cluster.py`. A model tester found it on commit 1ef112a.

**Symptom.** A pruned node with another `snapshot_interval` became the leader and committed a transaction at a snapshot point. Every replica wrote `diverged`, and `recover` failed.

**Cause.** `trust.json` was compared with the ledger only while the first chunk was local, peers compared only the ledger ID, and the store refused the entry after its commit.

**Fix.** `identity.json` records the hash of the genesis record once a replica has opened the directory, or when a restore writes it. The hash covers the parent's fields too.
Peers send it in each request and refuse another. Recording it before the replica opens was rejected: a file that the first chunk contradicts would have become the reference.

The store now applies a committed record that contradicts the interval, and logs it. Its effect does not depend on the interval, so the replicas stay equal.
A node removes a `diverged` marker with that reason. I stopped three nodes of 1ef112a with this bug. This build's `recover --dry-run` exited 0 on two of the directories,
and the cluster resumed with all 84 acknowledged writes; `backup` and `restore --dry-run` exited 0.

**Limits.** Such a ledger lacks a snapshot record for good, and the audit's rule for snapshot records is unchanged. A `trust.json` that was damaged before the upgrade is detected only by upgraded peers.

**Tests.** `datadir/TestChangedTrustFileIsRefused`, `transport/TestIdentityMismatchIsRefusedAndLoggedOnBothSides`, `store/TestCommittedRecordThatContradictsTheSnapshotIntervalIsApplied`,
`tests/TestDivergenceAtAnIrregularSnapshotPointEndsWithTheUpgrade` and `tests/TestInvertedBitInAnyFileStaysOnItsNode`. `store/TestDivergedEntryChangesNothing` lost its two rows for the interval.

**Cost.** One member of `identity.json` and one peer header, which earlier builds ignore.
