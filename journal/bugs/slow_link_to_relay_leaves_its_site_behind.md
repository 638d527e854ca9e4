# A slow link to a relay left its site behind, if heartbeats did not wait in its queue

Case: `slow_link_to_relay_leaves_its_site_behind`. Found by a model tester, in the check of [510](../decisions/510-judging-a-route.md). The build before that change has it too.

**How it showed.** The link from the leader to a relay carried 45% of the log, and its connections took turns, as behind fair queueing. The relay's site peer fell behind and its reads timed out, although its own link was fast and idle.

**Cause.** The leader took a queue for the relay's own only if the relay's round trip had doubled. That is measured on the control connection, which does not wait behind fair queueing.

**Fix.** When a relay keeps falling behind the commits on a saturated link, the leader probes the direct route, and keeps it while it is faster ([513](../decisions/513-probing-the-direct-route.md)).
The probe exposed an older fault: Raft ignores an append that starts below the commit index, with its new entries. A follower now trims the committed ones first.

**Tests.** `TestDirectRouteIsProbedWhileTheRelayFallsBehindOnASaturatedLink`, `TestProbeContinuesWhileItIsAheadOnAnUnsaturatedLink`, `TestBriefFailureDoesNotReturnTheRouteToANarrowerLink` and `TestAppendThatRepeatsCommittedEntriesLeavesNoGapInTheLog`. Each fails without its mechanism (the mutations `route-probes/`).

**Cost.** A site whose shared link carries less than the log gets a second copy for about 2 s, once per node in 30 s.

**What remains.** If every commit needs the site, its relay never lags the commits, so no probe starts, and commits run at the rate of the slow link. The tester saw that in both builds. It has no case.

**Failed attempts.** See the decision.
