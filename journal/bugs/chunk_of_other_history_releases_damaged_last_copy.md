# A chunk of another history released a damaged last copy

Case: `chunk_of_other_history_releases_damaged_last_copy`. A model tester found it while checking [an earlier fix](wipes_discard_open_chunk_with_damaged_header.md).

**How it showed.** Two of five nodes had the only copies of a write, in an open chunk with a damaged header. The archive had an attested chunk with the same versions from another run of the same configuration. A node deleted its `.damaged` link in `ledger.detached`, and after two wipes no member had the write.

**Cause.** The pruner compared the archived object only with an attestation. The voters sign both histories with the same keys.

**Fix.** The pruner authenticates the object against the node's Merkle tree, as the scrubber and the copy check do.
Ordinary pruning had the same mistake, because another run can also replace the node's own attestation. It now compares that attestation with the local chunk. Only a Go test showed this variant.

**Tests.** The case and `archive/TestDetachedDamagedFileIsKeptIfItsArchivedChunkHasAnotherHistory`. For ordinary pruning, `archive/TestChunkIsNotPrunedOnAnOwnAttestationOfOtherContent`. Mutations: `last-copy/release-damaged-file-on-an-attestation` and `last-copy/prune-on-an-own-attestation-alone`.

**Cost and limits.** The authentication may read later archived chunks, and the link stays while it fails.
Before it prunes a chunk that is not among the last that it wrote, a node reads and authenticates it once more; the cost was not measured. A chunk that it cannot read needed [a further fix](read_error_prunes_beside_other_history.md).
The repair of an unreadable inode accepts an attested chunk without a Merkle tree, since the replica may be closed.
