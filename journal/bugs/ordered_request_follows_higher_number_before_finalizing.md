# Before finalizing, an ordered request can follow a higher number (open)

Case: `ordered_request_follows_higher_number_before_finalizing`. Found by a model tester, with the [promise check](../decisions/355-promises-of-release-0.3.0.md).

**How it showed.** Request 1 of a session committed 85 ms after its request 4, which had `after` 0 and should have superseded it. The node that received it had not yet applied the upgrade record. Before the finalize step, the same happens on every node.
It needs a client that goes on without the result of an earlier request. No request executes twice.

**Cause.** Below cluster version 3, the receiving node removes the order from a request with `after` 0, because a leader of release 0.2.0 cannot decode it. That leader has no check of a client's highest number either.

**Options, none built.** Answering `upgrade_required` would stop every current client until the finalize step. A leader at version 3 could refuse a session that was adapted to version 2, as it does an outbox's entry, but that covers only the moments after the upgrade record.
