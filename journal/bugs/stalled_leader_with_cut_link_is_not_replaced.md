# A leader with a stalled disk and a cut link was not replaced

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/stalled_leader_with_cut_link_is_not_replaced.py`.

**How it showed.** The leader's syncs hung and it reached one of two followers. Every write got 504 for 30 s.

**Cause.** Nothing committed, and only committed entries that were not applied counted as a stall.

**Fix.** The [stall monitor](leader_that_cannot_replicate_is_not_replaced.md) replaces the leader after 5 s.

**Tests.** `TestLeaderIsReplacedWhileRequestsTimeOut/syncs_stall_and_a_link_is_cut`.

**Cost.** That of the linked fix.
