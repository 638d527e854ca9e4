# Before finalizing, an ordered request could follow a higher number

Case: `ordered_request_follows_higher_number_before_finalizing`. Found by a model tester, with the [promise check](../decisions/355-promises-of-release-0.3.0.md).

**How it showed.** Request 1 of a session committed 85 ms after its request 4, which had `after` 0 and should have superseded it.

**Cause.** Below cluster version 3, the entry node removed the order from a request, because a leader of release 0.2.0 can neither decode nor check it.

**Fix.** The node answers `upgrade_required` to every request with `after`. The Go, Python and Java clients then send the batch once more without it. This is the option that [370](../decisions/370-the-final-checks-of-release-0.3.0.md) chose; see [402](../decisions/402-identity-before-finalizing.md).

**Test.** `tests/TestUpgradeRepeatsNoEntryOfAnOutbox`, `client/TestStreamOmitsAnOrderThatTheClusterRefuses` and, for each outbox, `tests/TestConformanceOfOutboxBeforeTheFinalizeStep`. The case required 200 for its first ordered request, which this option refuses. It now sends that request again without `after`, and demands the same of the second.

**Cost.** Until the finalize step each batch is sent twice, and the streams, imports and outboxes of 0.3.0's clients get `upgrade_required`.
