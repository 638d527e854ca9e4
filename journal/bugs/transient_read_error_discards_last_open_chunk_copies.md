# A transient read error discarded the last copies of the open chunk

Case: `transient_read_error_discards_last_open_chunk_copies`. Found by a model tester.

**How it showed.** One node's open chunk had an inverted byte. The two intact copies failed with `EIO` for 10 s, and their nodes replaced them with filler. No node became ready afterwards.

**Cause.** `hasReplacementSource` took a peer's readiness or store index as proof that it had the records. A peer finds its own damage only when it reads the file. [The listing of `ledger/`](transient_listing_error_discards_last_chunk_copies.md) had the same mistake.

**Fix.** Before a chunk gets filler, a peer whose store is not behind must send the verified chunk or its frames, or have found it in the archive (`catchup.ReplacementCheck`). Both earlier releases answer those calls.

**Test.** The required case, `catchup/TestReplacementNeedsAnIntactChunkOfAPeer`, and the mutation `disks/open-chunk-repair-trusts-damaged-peer`.

**Cost.** The chunk is transferred twice. If the only intact peer loses its copy between the two transfers, the original is still only in `ledger.damaged/`.

**The other paths that set files aside**, by reading unless noted:

| Path | After a transient error |
|---|---|
| Replacement of `snapshots/` | [Had the same bug](transient_listing_error_discards_last_snapshot_files.md) |
| Sealed chunk, delta, oldest base, store | A verified replacement is staged first. In a run with an unreadable WAL, a damaged store was not rebuilt from a lagging peer |
| Replacement of `ledger/` and its siblings | Waits, or a peer has verified each unreadable sealed chunk |
| Opening of the ledger, scrub of the WAL | Only invalid bytes cause a change |
| WAL file or directory | Needs a ready peer, so a leader with every committed entry. An error on a majority changes nothing |
| `ledger.pruned`, `ledger.incomplete`, snapshot manifests, `catchup/`, `*.tmp/` | Derived from other files, or unfinished work |
| Newest base | Removed once the deltas are verified, since no peer offers it. The oldest base and the deltas determine it. If all nodes remove it, they may lack a source for catch-up while it is the oldest base; that was not reproduced. Keeping it would leave a bad sector unrepaired in an idle cluster |
