# A slow follower keeps its terminals, and can be made the leader

Case: `slow_follower_keeps_its_terminals`. A model developer found it in one run of five machines with 1.2 billion keys each ([322](../decisions/322-where-the-time-goes-in-release-0.3.0.md)). No answer was wrong.

**How it showed.** At 30,000 handoffs a second, the hypervisor withheld 51 to 61% of one follower's processor time for seven minutes, while another node was being rebuilt. The terminals were plain HTTP clients with an attempt timeout of 3 s.
Requests through that follower took about 150 ms, in which a terminal has more than one arrival. Waits reached 165 s, and the cluster committed 23,000 to 29,000 a second. Twelve seconds after the arrivals had ended, placement made that follower the leader.

**Cause.** Slowness was detected per cause. Starvation needs a usage below 1.1 cores, and a load of over 800 writes a second. A node that answered within its clients' timeout had no other reason to refuse a write.

**Fix.** Each node compares the wait that its stalls cause with the mean time of its peers' small writes ([493](../decisions/493-only-a-local-delay-is-evidence.md)). A slow one refuses one write of a third of its writers each second, is not ready, and carries the flag that bars it from succession and placement ([490](../decisions/490-a-slow-node-by-its-result.md)).

**Test.** The case stops a follower for 700 ms after every 10 ms. Its terminal committed 64 of 400 arrivals before, and now moves. `TestFollowerWithSlowWritesIsNotReadyUntilItHasRecovered` runs the replicas,
`TestSlowNodeShedsItsWritersAndRecovers` the detectors, and `TestOverloadDistanceAndBriefStallsMakeNoNodeSlow` is the seeded test against false verdicts.

**Cost.** A client that has only the slow node gets 503 for at most one write in 3 s per connection, or for one new connection in eight. The node is not ready for at least 10 s under load.

**Wrong guess:** that `Connection: close` would move a terminal without an error. A plain terminal then dials its first node, which is the slow one.
