# A fence request that waits in a paused member of release 0.3.0 stops the cluster after the switch was canceled (open)

Case: `delayed_fence_in_previous_release_outlasts_cancellation`. A model developer wrote it for a known limit of [the fix for current members](delayed_fence_outlasts_cancellation.md).

**Trigger.** Three members of release 0.3.0, and a standby and commands of the current one. One follower is paused just as "standby promote" sends it a fence that it accepts. The operator interrupts the command, and "standby cancel" succeeds. The follower then resumes.

**How it shows.** After the follower resumed, no write committed, and the leader reported that the cluster is fenced.

**Cause.** Such a member rejects `base_version`, so the command repeats the request without that condition ([decision 393](../decisions/393-deciding-a-promotion.md)).

**Fix.** None is built.
