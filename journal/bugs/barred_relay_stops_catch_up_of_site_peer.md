# After brief pauses of its relay, a returning node fell further behind

Case: `barred_relay_stops_catch_up_of_site_peer`. Found by a model tester on release 0.3.0.

**How it showed.** A site of two returned under load, and its relay paused five times for 80 ms. The other node then gained 1,500 to 4,900 versions while the leader gained 16,000. On virtual machines, steal time sufficed, and half of the lag remained after 450 s.

**Cause.** The relay failed after 15 ms although no commit waited, and was barred for up to 30 s although it answered again. Its peer got only a second copy from the spare bandwidth.

**Fix.** A follower that is catching up waits 500 ms for its relay unless commits need it, and a silent relay is barred only while it is silent ([510](../decisions/510-judging-a-route.md)).

**Test.** `TestPausesOfARelayDoNotStopTheCatchUpOfItsSitePeer` failed before. In the case both nodes gain 1.4 times the leader's versions.

**The setup error in CI.** The case once found no relay within 20 s. Before each pause it waits for a relay, and with 0.3.0 those waits were the backoff: 0.5, 0.7, 1.8, 3.6 and 7.6 s in a run with logs.
Two more failures make the last wait 30 s, and a host that delays the relay by 15 ms causes them. That run kept no logs, so its two failures are inferred.
The setup also needs node 1 to stay the leader. On a host that starved all nodes at once, it lost the leadership in two of four runs with logs, and a run without logs found no relay because node 1 did not lead.

**Cost.** If a relay loses power during a catch-up, its peer resumes 500 ms later than before.
