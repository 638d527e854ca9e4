# An outdated round trip delayed refusals

- **Found by:** a model tester, as a regression of [the measurement of the round trip](idle_distant_follower_refuses_requests.md).
- **How it showed:** a follower measured 3 s, a node of 0.2.0-dev became leader, and the delay ended. When the follower was cut off 20 s later, it refused a write after 6.3 s instead of 0.3 s. No data was lost.
- **Cause:** only a `Pong` changed the estimate, and an earlier release sends none.
- **Fix:** the estimate is ignored from 10 s after the last `Pong`. One new sample makes it valid again.
- **Rejected:** a reset at each change of leader. A distant follower would refuse requests after every election.
- **Tests:** the case of this name, and `TestRoundTripEstimateExpiresWithoutPongs` with the mutation `detector/round-trip-never-expires`.
- **Cost:** a distant follower without a sample in the last 10 s may refuse requests until it has one: after a long cut or pause, after its own leadership, under an earlier release's leader, or with a round trip above 5 s.
  [A later fix](expired_round_trip_refuses_writes_after_pause.md) removed that cost within one term.
- **What remains:** an outdated estimate can still delay a refusal that starts within those 10 s.

**How it ended.** Since [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md), every leader answers a Ping, and the case has a leader of 0.2.0. The expiry of the estimate and its unit test remain.
