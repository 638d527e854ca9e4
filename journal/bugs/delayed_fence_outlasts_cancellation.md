# A fence request in a paused member stops the cluster after the switch was canceled

Case: `delayed_fence_outlasts_cancellation`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault and Ctrl-C. A follower is paused as `standby promote` sends it the fence. The operator interrupts the waiting command, and also runs `standby cancel`. The follower resumes.

**Promise:** STANDBY-8 (docs/operations/standby.md#promoting): `standby cancel` ends an interrupted promotion and lifts its fence. P1's tolerance of a paused minority.

**Observed:** `promote` prints `Nothing was promoted, and no fence remains.`, `cancel` succeeds, and a write commits. When the follower resumes, the cluster is fenced. No write committed in the next 20 s, and nothing lifts the fence by itself. 4 of 4 runs failed. The control, which kills the follower, passed 3 of 3.

**Cause:** the request that sets the fence names no version (internal/admin/promotion/promote.go:141), so `ApplyChange` accepts it at any later time (internal/model/succession/fence.go:62). A cancellation without a fence writes nothing (fence.go:55, internal/server/service/succession.go:135), and so cannot invalidate it.

**Elsewhere:** the command sends the fence to the next node after 3 s, so the same copy remains after a switch that fails by itself. A delayed `PUT /v1/succession/settings` can likewise undo `standby remove` or `set-key`.

**Fix:** A change of the fence or of the settings names the version that the command has read, and a cancellation writes the fence even if none is set. A member of 0.3.0 still takes the unconditional request.

**Test:** `succession/TestCancellationVoidsADelayedFence`.

**Cost:** One read before each change, and one record per cancellation.
