# A session's conflicting request was reported as committed

Case `session_conflict_is_committed_after_skipped_history`. A model tester found it in the first build of [the request identity](../decisions/150-one-request-identity.md).

**How it showed.** After a restore without history, another addition under a used number got status 200.

**Cause.** Without the record, a retry and a conflict look alike, and the node assumed a retry for every session.

**Fix.** The node answers `request_expired` with `error.transaction_id`. An outbox, whose entries never change, takes that as its commit.
