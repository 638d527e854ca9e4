# A leader that held its proposals was not replaced for its slow links

**Found by** a model tester, as a regression of [the hold during congestion](congested_links_keep_backlog_after_overload.md).

**How it showed.** The leader's links carried 40 kB/s. It still led after 30 s, and no write committed within its timeout of 1 s.

**Cause.** Each hold drained the uncommitted entries, which restarted the timeout of the `SaturationMonitor`.

**Fix.** A leader holds proposals only if the monitor would not replace it (`Detector.NeedsProposals`): its last slow commit had another explanation than links below 64 KiB/s,
the followers are no healthy majority, or an election has already been tried. The monitor also no longer counts a drained queue in the backlog of its next sample.

**Tests.** The case, which now has another leader after 7 s, `TestHeldProposalsDoNotHideSaturatedLinks`, and `TestReplaceableLeaderKeepsProposingOnCongestedStreams` with the mutation `congestion/hold-hides-saturation`.
Without `NeedsProposals`, the case failed in 2 of 3 runs, the first test with 2 of 20 seeds, and the second with all 20.

**Cost.** On an overloaded link above 64 KiB/s, the first hold of a leadership starts only after one commit of 1 s or more, so that queue is longer.
