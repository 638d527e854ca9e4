# A rebuilt node refuses reads before a lost archived chunk

Case: `rebuilt_node_refuses_reads_before_lost_chunk`. A model developer recorded it as the cost of [the fix of a wrong answer](combined_archive_beside_lost_chunk_answers_with_other_history.md).

**How it showed.** The archive had lost one chunk, and node 3 was wiped. It answered 503 for an earlier record that its peers served.

**Cause.** Only a node that has pruned a chunk with this release has its root. Attestations alone also match a second deployment of one `init`.

**Why the case passed.** Its WAL was too small to be trimmed, so the wiped node replayed the whole log, pruned every chunk itself, and even uploaded the lost one again.
The case now writes 4 MB more, and requires that node 3 copies files. It then failed with 503 before the fix.

**Fix.** A node that lacks the root asks its peers whether they have pruned a chunk with it, and records the answer.

**Limit.** A root that no node has asked for is gone once every member that pruned the chunk has been wiped or replaced.
