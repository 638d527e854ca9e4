# Late timers counted as CPU starvation on an idle node (K27)

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/late_timers_count_as_starvation.py`.

**How it showed.** A follower with late wake-ups refused reads for seconds after a load had ended. Ten simulator seeds never converged for the same reason.

**Cause.** The detector looked at late rounds and CPU usage, but not at whether any work waited.

**Fix.** Starvation also needs new log entries in 40% of about the last eight windows of 10 ms, and ends when that share is lower.

**Failed attempt.** The first fix only kept a starvation from beginning. The case passed once, and then refused 3 of 258 reads on an overloaded host. The likely cause is that a starvation lasted for up to a second beyond its load, which `detector/TestStarvationEndsWithTheLoad` showed.

**Tests.** `TestNodeWithoutLoadIsNotStarved`, and `TestSeedsThatOnceFailed`, whose 14 seeds all failed before this fix and that of the WAL summaries, and passed directly after them. Seed 73626 was a fault of the simulator, which now also waits for equal applied indexes before it compares files. The unit tests of the stall meter now mark their rounds as loaded.

**Cost.** A starved node with little load keeps its clients.
