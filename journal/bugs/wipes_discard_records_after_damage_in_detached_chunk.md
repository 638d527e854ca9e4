# Wipes discarded the records after damage in a detached open chunk

Case: `wipes_discard_records_after_damage_in_detached_chunk`. A model developer reproduced it from the limit of [an earlier fix](wipes_discard_detached_open_chunk_after_accepted_loss.md).

**How it showed.** With `accept_loss_through = 10`, two of five nodes had the only intact copies of version 23, in a detached open chunk with an inverted byte in an earlier record. The first was wiped and became ready. After the wipe of the second, no member had the record.

**Cause.** A node listed such a file only up to its first invalid or unreadable record, and the accepted loss covered that part.

**Fix.** The node also lists, as `possibly_detached`, as many further versions as the remaining bytes could hold at 12 bytes each, up to the start of its own ledger. Other nodes treat them as detached.
They are a separate field, so that a node's own damaged file does not exempt a peer's intact one.

**Tests.** The case, `chunkstore/TestRecordsAfterDamageInADetachedOpenChunkAreListed` and `catchup/TestRebuildRequiresOtherCopiesOfPossiblyDetachedVersions`.
Mutations: `last-copy/omit-records-after-damage-in-a-detached-chunk` and `last-copy/ignore-possibly-detached-versions`.

**Cost.** The bound usually exceeds the file's real end. While a member keeps such a file, a rebuild or a removal reads [one chunk](damaged_detached_chunk_blocks_replacement_after_accepted_loss.md) from the archive, and waits if the archive cannot supply it, until the file is moved away.
No command joins the intact parts of two damaged copies.
