# After a restart, jitter on one follower's links stopped all writes

Case: `tests/cases/01-store/jitter_after_restart_stalls_writes.py`. A model tester found it. The fix of [another bug](corrected_clock_counts_after_restart.md) caused it, so neither release has it.

**How it showed.** Four of five voters restarted, two with wrong clocks. The links of one of those delivered every 800 ms. Nothing committed for 8 s or more, although three voters had no delay, and `/readyz` gave 200.

**Cause.** Before it took a first time, the leader waited for 300 ms of continuous readings from every voter that answered. Each change of the delay by over 250 ms restarted that wait.

**Fix.** The wait guards against a wrong reading that is older than another clock's error. Readings that keep arriving after the estimate first appeared are not that old, whatever their jitter.
So 300 ms of such readings also end the wait. Only a rise of the estimate by over 250 ms restarts it, and bounded jitter permits only a few of those.
This fix caused [another bug](pause_during_first_wait_backdates_records.md), whose fix also restarts the wait after a lasting fall.

**Rejected.** Omitting unconfirmed peers does not help if [the majority needs one](jitter_beside_silent_voter_stalls_writes.md). A larger threshold for continuity only moves the stall to larger jitter.

**Test.** `ledgerclock/TestJitterDoesNotLeaveTheTimeUnknown` and `TestHigherEstimateRestartsTheConfirmation`, each with a mutation in `mutations_clock.go`. `TestRandomSchedulesKeepTheTimeRight` also passed with 3,000 seeds for each set of faults.

**Cost.** The first write can still wait for four deliveries of the slowest voter that answers, and for three more after each rise.
