# Wipes discarded a detached open chunk that ended after an accepted loss

Case: `wipes_discard_detached_open_chunk_after_accepted_loss`. A model tester found it.

**How it showed.** With `accept_loss_through = 10`, two of five nodes had the only intact copies of version 23, in a detached open chunk that started at version 1. The first was wiped and became ready. After the wipe of the second, no member had the record.

**Cause.** The name of an open chunk has no last version, so a node listed such a file by its first version. The accepted loss covered that version, and so hid the whole file.

**Fix.** A node replays a detached open chunk, and lists it through its last valid record. A node's own shorter open file therefore no longer exempts a peer's longer one either.

**Tests.** The case, and `chunkstore/TestDetachedOpenChunkIsListedThroughItsLastRecord`. Mutation: `last-copy/list-a-detached-open-chunk-by-its-name`.

**Cost and limits.** Each process reads a detached open chunk once, at the first survey. While the archive cannot supply that chunk, a node that lacks some of the file's records is not ready,
until `accept_loss_through` covers them or the file is moved away. Records after damage or a read error in the file were not listed until [a later fix](wipes_discard_records_after_damage_in_detached_chunk.md).
