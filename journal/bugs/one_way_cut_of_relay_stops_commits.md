# A one-way cut from the relay to the leader stops all commits for 5 s (open)

Case: `one_way_cut_of_relay_stops_commits`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. Sites have two and three nodes, and the leader is in the smaller. At 200 handoffs/s, the relay's bytes to the leader are lost. All other links work. Sites of 2+2+1 behave alike while node 5 is down (one run).

**Promise:** CORE-15; a link that is cut in either direction costs 11 to 20 ms (docs/internals/failure-detection.md).

**Observed:** 4 of 4 runs had no commit for 5 s, until the healthy leader resigned for "requests wait and nothing commits". The control cuts a relayed follower, and had gaps of 0.1 s (2 of 2). Three cuts in turn gave gaps of 5, 5 and over 13 s (one run). Nothing was lost.

**Cause:** `GetProposalBudget` (internal/replication/consensus/proposal_budget.go:26) gives each relayed follower the budget of its relay's link, which is 0 after 500 ms without acknowledgements. So nothing is proposed. The relay has meanwhile passed everything on, so `recordContact` (internal/replication/fanout/route.go:124) never suspects it, and the route stays. At a high load the window should fill first, which fails the relay.

**Elsewhere:** a delay of 700 ms, or a stall of only the data connections, has a similar effect (one run each). `SaturationMonitor` and `OfferCommit` also judge a follower by its first hop.

**Fix hint:** abandon a relay that is silent while its followers answer, or whose link has no budget while theirs has.
