# A leader with a slow clock stopped a retention policy that had a backlog

Case: `slow_leader_clock_stops_retention`. Found by a model tester on release 0.3.0.

**How it showed.** The leader's clock jumped back by an hour, and no key expired in 40 s under a policy of 10 s.

**Cause.** The backlog's passes were scheduled, and the lag computed, by the local wall clock.

**Fix.** Passes follow the monotonic clock. The lag uses the majority's time and the measured ages.

**Test.** `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules`, whose worker has no wall clock of its own.

**Cost.** None.
