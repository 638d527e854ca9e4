# An uncopied outbox stops after two restores

Case: `uncopied_outbox_stops_after_two_restores`. A model tester found it with random sequences of outboxes and restores. Nodes of 0.2.0-dev show it too.

**How it shows.** An addition commits and is not acknowledged. The cluster is restored twice, the second time with `--skip-history`. The outbox then stops with `outbox_copied`,
and later entries wait until that entry is abandoned. Nothing is lost or executed twice.

**Cause.** Without the record, a node cannot compare the addition with its retry, and [answers `request_expired`](retry_of_addition_conflicts_after_two_restores.md). Both outboxes take that for the work of a copy.

**Why it stayed open.** No fix was attempted. The node could answer 200 without sums for an ID of an outbox's form. But two images of an outbox of 0.2.0-dev can give one ID to different entries,
and an entry that never executed would then be reported as committed.

**Test.** The case, as an expected failure.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). A session's retry whose record is missing is answered as committed, without sums. The case passes unchanged.
