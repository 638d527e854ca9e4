# fleet finalize --dry-run reported a cluster with a learner as ready

Case: `finalize_dry_run_ignores_learner`. Found by a model tester on release 0.3.0.

**Class:** promise

**Observed:** A learner answers clients, but has no link to the leader. The dry run printed `ready`, and the real step was refused.

**Cause:** The dry run checked only each member's build and CAs.

**Fix:** It also fails for each member that the leader's status shows as a learner or as disconnected. A voter that is connected but behind still passes, since the status does not show that.

**Test:** `fleet/TestDryRunFindsLearnersAndCutLinks`.

**Cost and limits:** None.
