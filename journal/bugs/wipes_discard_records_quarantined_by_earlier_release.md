# Wipes discarded records that an earlier release had quarantined

Case: `wipes_discard_records_quarantined_by_earlier_release`. It was known as a limit of [the fix for a damaged header](wipes_discard_open_chunk_with_damaged_header.md), and a model developer reproduced it.

**How it shows.** Two of five nodes had the only intact copies of a write, in an open chunk with a damaged header. They started with 0.2.0-dev after the others had pruned it, and were then upgraded.
They were wiped in turn, each once the other was ready, and no member had the record.

**Cause.** A node linked its quarantined files into `ledger.detached` only when it skipped to recent chunks. The earlier release had already skipped, so no node listed them. That fix rejected listing all of `ledger.damaged`.

**Fix.** At each start, a node with an archive links the quarantined files that precede its first local chunk. As with the other links, it lists their intact records to its peers, and deletes a link once it has authenticated the archived chunk.
The first wiped node then does not become ready while the archive cannot supply those records.

**Tests.** The case, and `chunkstore/TestFileQuarantinedByAnEarlierReleaseIsListedIfItPrecedesTheLocalChunks`. Only the case covers the call at the start. Mutation: `last-copy/omit-a-file-quarantined-by-an-earlier-release`.

**Cost and limits.** The original of a file that was repaired and then pruned cannot be told from a last copy, so each start links it and reads its archived chunk again.
If the archive is unavailable from that start on, a rebuild of another node and a removal of this one wait for it. Deleting the original ends this from the next start on, once the link is gone too.
A node that still runs the earlier release lists nothing. No command reads the link: the records must be extracted by hand.
