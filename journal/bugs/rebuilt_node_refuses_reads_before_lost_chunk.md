# A rebuilt node refuses reads before a lost archived chunk (open)

Case: `rebuilt_node_refuses_reads_before_lost_chunk`. A model developer recorded it as the cost of [the fix of a wrong answer](combined_archive_beside_lost_chunk_answers_with_other_history.md).

**How it showed.** The archive had lost one chunk, and node 3 was wiped. It answered 503 for an earlier record that its peers served.

**Cause.** Only a node that has pruned a chunk with this release has its root. Attestations alone also match a second deployment of one `init`.

**Why it is open.** The node would have to get the roots from its peers, which needs a new request and was not attempted. The records stay in the archive.
