# A slow follower keeps its terminals, and can be made the leader (open)

Case: `slow_follower_keeps_its_terminals`. Found in one run of five machines with 1.2 billion keys each ([322](../decisions/322-where-the-time-goes-in-release-0.3.0.md)). No answer was wrong.

**Trigger.** At 30,000 handoffs a second, the hypervisor withheld 51 to 61% of one follower's processor time for seven minutes, while another node was being rebuilt. The terminals were plain HTTP clients with an attempt timeout of 3 s.

**Effect.** Requests through that follower took about 150 ms, in which a terminal has more than one arrival. Waits reached 165 s, and the cluster committed 23,000 to 29,000 a second.
A timeout of 300 ms, or the hedging of the shipped clients, would probably have moved those terminals; neither was run. The follower's first tier also grew to 177 runs, against 100 on the others.

Twelve seconds after the arrivals had ended, the leader transferred the leadership to that follower, with `reason=placement`.

**Cause.** A node that answers slowly, but within the client's timeout, has no reason to refuse a small write. Placement weighs round trips and the writes of each entry node, and by then probably only that follower's terminals were still writing.

**Possible fixes,** none built: a follower whose requests take several times as long as the others' sends some terminals away, and placement excludes a voter whose syncs or applies are slow.

**Test.** The case stops a follower for 700 ms after every 10 ms, since a small load needs far less than half of a processor. Its terminal committed 64 of 400 arrivals and never moved, while another committed all. The case does not show the transfer of the leadership.
