# Wipes discarded an open chunk with a damaged header

Case: `wipes_discard_open_chunk_with_damaged_header`. Found by a model tester.

**How it showed.** Two of five nodes had the only intact copies of a write, in an open chunk with an inverted byte in its header. They started after the others had pruned it. The first was wiped and became ready. After the wipe of the second, no member had the record.

**Cause.** The start moved the file to `ledger.damaged`, as it does with the records after a damaged one. The node then skipped to recent chunks without restoring them, and it listed only `ledger.detached` to its peers.

**Fix.** Before it skips, a node links the quarantined files that follow its last sealed chunk into `ledger.detached`, with the suffix `.damaged`. It lists their intact records as detached, and deletes a link once it has read the intact archived chunk.
Listing all of `ledger.damaged` was rejected: the original of a file that was repaired long ago would block a rebuild during each outage of the archive.

**Tests.** The case, `chunkstore/TestRecordsOfAQuarantinedOpenChunkAreListedAfterADeferral` and `archive/TestDetachedDamagedFileIsKeptUnlessItsArchivedChunkIsIntact`. Mutation: `last-copy/omit-a-quarantined-open-chunk`.

**Cost and limits.** Each process reads such a file into memory once. A rebuild or a removal waits while the archive cannot supply its records. Without an archive the link stays, and has no effect once the node has copied the chunk.
Files that were quarantined before a skip by an earlier release are [linked at the start](wipes_discard_records_quarantined_by_earlier_release.md). No command reads the link: the records must be extracted by hand.
