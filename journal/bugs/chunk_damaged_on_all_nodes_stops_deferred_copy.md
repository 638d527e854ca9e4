# A deferred copy stops at a chunk that is damaged on every node

Case: `chunk_damaged_on_all_nodes_stops_deferred_copy`. A model developer found it while fixing [the same stop at a missing chunk](lost_chunk_stops_deferred_copy.md).

**How it showed.** A wiped voter without an archive lacked 12 intact chunks, and kept the alarm of its copy.

**Cause.** The copy runs newest first, installs no malformed file, and skips only a chunk of which no peer has a file.

**Why it is not skipped too.** The intact blocks and the index of a damaged file still serve and authenticate records. The node reads them from its peers only while the chunk is deferred,
so after a skip it would answer 503 for records that it serves now. No other fix was tried.

**Fix.** The copy installs a peer's damaged file as it is. [The design](../decisions/300-lost-chunks.md) has the rules.
