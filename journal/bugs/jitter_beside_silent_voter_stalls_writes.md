# After a restart with one voter down, jitter between the other two stopped all writes

Case: `tests/cases/01-store/jitter_beside_silent_voter_stalls_writes.py`. A model tester found it.

**How it showed.** Two of three voters restarted with right clocks, and the follower's link delayed by 0.3 to 1.1 s. Nothing committed for 10 s or more, and `/readyz` gave 200.

**Cause.** The follower's readings were never continuous, and never within 250 ms of the leader's clock, so the leader took no first time.

**Fix, test and cost.** Those of [the same bug with five voters](jitter_after_restart_stalls_writes.md).
