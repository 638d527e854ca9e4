# A one-way cut from the relay to the leader stopped all commits for 5 s

Case: `one_way_cut_of_relay_stops_commits`. Found by a model tester on release 0.3.0.

**How it showed.** With sites of two and three nodes and the leader in the smaller, the relay's bytes to the leader were lost. Nothing committed until the healthy leader resigned after 5 s. A delay of 700 ms, or a stall of only the data connection, had a similar effect.

**Cause.** Each relayed follower had the proposal budget of its relay's link, which is 0 after 500 ms without acknowledgements. Nothing was proposed, so no follower lacked an entry, and only a lacking entry could fail a relay.

**Fix.** A route also fails if the leader's link to the relay answers 250 ms later than that to the follower, for 200 ms ([510](../decisions/510-judging-a-route.md)). That ends the route before the budget does. A silent follower no longer counts with its relay's budget. The saturation monitor and the commit offers use the same first hop.

**Test.** `TestRandomFaultsOfARoute` has the cut, the delay and the stall, and each failed before. The case's longest gap is 0.1 s.

**Cost.** Two more link estimates per answer of a relayed follower.

**Rejected.** The larger of the two links' budgets: a follower's own link is idle while it is relayed, so a full link between the sites would never have limited the proposals.
