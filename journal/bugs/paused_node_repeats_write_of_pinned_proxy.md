# A paused node and `--pin-cert` executed one call twice

Case `paused_node_repeats_write_of_pinned_proxy`. Found by a model tester.

**How it showed.** HAProxy sent an addition to a paused follower, and repeated it on the leader, after its certificate had been pinned to a new principal. The call returned the sum 1, and the counter was 2 once the follower resumed.

**Cause.** Since cbfda686, the client sent a refused write again as the new principal. The follower then authenticated the first delivery as the former one, and the leader accepted that.

**Fix.** That commit was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone), and a pin now [supersedes the former principal's record](relaying_node_ignores_pinned_certificate.md).

**Test.** The case, and the tests of those two changes.
