# A follower calls a past time future

Case: `tests/cases/01-store/follower_calls_past_time_future.py`. A model tester found it.

**How it shows.** The leader's time is 5 s early, with a bound that says so. A follower with a narrow interval answers a read as of one second ago with 400 "in the future".

**Cause.** The follower added its own bound to the leader's time. A time barrier has no record, so it does not carry the leader's bound.

**Fix.** A time is in the future only if it is also after the node's own interval. Otherwise the answer is `time_uncertain`, as it is on a node without an interval from cluster version 3.
The test is `node/TestOnlyATimeAfterTheIntervalIsInTheFuture`, with the mutation `clock/past-time-called-future`.
