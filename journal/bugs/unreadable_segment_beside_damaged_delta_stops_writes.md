# An unreadable WAL segment beside a damaged delta stops writes (open)

Case: `unreadable_segment_beside_damaged_delta_stops_writes`. It was known as a limit of [the drop of an unreadable segment](unreadable_segment_beside_missing_manifest_stops_writes.md), and a model developer reproduced it.

**How it shows.** A summarized segment was unreadable, and a delta of the same node had an inverted byte. With one voter down and one lagging, no write committed for the 20 s of the case. A damaged base was not tried.

**Cause.** A node drops such a segment only after it has verified its snapshot files, since the segment may otherwise be the only source for the lagging peer. It closes its replica and waits for a peer instead.

**Why it is open.** The lagging peer would have to copy the open store as a base of its own. [The design](../decisions/300-lost-chunks.md) says why that was not built.
