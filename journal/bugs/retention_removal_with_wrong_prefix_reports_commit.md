# PUT /v1/retention reported a removal with a mistyped prefix as committed

Case: `retention_removal_with_wrong_prefix_reports_commit`. Found by a model tester on release 0.3.0.

**How it showed.** A removal of `event` got 200, while the policy of `event/` went on removing keys.

**Cause.** Any request that changed nothing counted as a repeat.

**Fix.** A removal is a repeat only if the prefix had a policy at the request's `transaction_id`. Otherwise it gets 404. The report's hint, to refuse only with a current ID, would still accept the mistake after any other change.

**Test.** `tests/TestRemovalOfAMissingPolicySucceedsOnlyAsARepeat`.

**Cost.** A repeated removal reads one earlier version.
