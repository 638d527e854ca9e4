# Requests without a credential exceeded their shared rate

**Found by** CI: `TestRequestsWithoutACredentialShareOneRate` counted 1,600 responses where its bound was 1,595.8.

**The bound is right.** Eight connections get at most the bursts (256 shared, 32 each) plus the rates (5,000 shared, 2 each) times the elapsed time.
The test starts its clock before the first request and stops it after the last response, so load can only add margin.

**Cause.** `PaceAnonymousRequest` read the clock, and later passed that time to `rate.Limiter.AllowN`. The limiter stores any such time as that of its last update,
even an earlier one. A request that was preempted between the two steps moved it back, and the next request was credited the same interval again.
The excess grows with contention, so it was largest during a flood.

**Fix.** A caller takes the share's turn without waiting, and reads the clock only while it holds the turn. The limiter thus gets its times in order.

**Test.** `TestPreemptedRequestCreditsNoIntervalTwice` preempts a request on a fake clock, and kills the mutation `guards/shared-rate-credits-interval-twice`.
The original test is unchanged. With `-race` on four cores of a busy machine it failed 6 of 10 runs before the fix, and 0 of 10 after it.

**Cost.** A request beyond its connection's reserved rate that finds the turn taken now joins the queue, although the share has units. Authenticated connections do not reach this code.

**Elsewhere.** Other shared limiters pace background work or log lines, where `rate.Limiter` can err in the same way by the length of a preemption. They are unchanged.
The limiter of a principal keeps the maximum of its times, and is not affected.
