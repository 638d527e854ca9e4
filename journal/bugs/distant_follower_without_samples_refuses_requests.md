# A distant follower without round-trip samples refuses requests

**Closed as a limit.** Until a first acknowledgement arrives, a sudden delay and a cut give a node the same observations, and a cut-off node must refuse within 300 ms.
The case now requires that only the requests of the first two round trips are refused. See [206](../decisions/206-timeouts-from-link-estimates.md).

- **Found by:** a model developer, from the limit of [an earlier fix](idle_distant_follower_refuses_requests.md).
- **How it shows:** a follower's round trip rises at once to 1 s. The first of eight requests got status 503, in 2 of 2 runs, and none did if they started 5 s later.
  Under a leader of 0.2.0-dev (`CASE_VARIANT=earlier_leader`), six of eight got 503 even then, in one run. A follower that has just started, and a leader of 0.1.0, were not run.
- **Cause, by reading:** the timeout of route queries uses the shorter of the last two round trips, and an earlier release answers no `Ping`.
- **Fix:** none was attempted. Trusting one sample would let one late `Pong` delay the refusals of a node that is cut off.
- **Test:** the case of this name, as an expected failure.
