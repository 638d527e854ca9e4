# 206. The failure detector on slow links and across sites

## Problem

At 10 ms between sites, a stall of 100 ms made nodes refuse thousands of requests, a leader was replaced while a follower that it needed caught up, and the loss of the leader's site stopped commits for more than 100 ms.
`TestSiteLiveness` failed for 26 of 100 seeds once entries were relayed within a site. All of those failures were the detector's.

## Steps

Each row adds to the previous one. The simulator is deterministic, so each is one run.

| Change | Failed seeds | Longest gap among them, ms |
|---|---|---|
| None | 26 of 100 | 147 |
| Timeouts from the link estimate; 200 ms of allowance if a majority needs another site | 12 of 100 | 127 |
| The second voter campaigns 2 ms after the successor; followers acknowledge before they forward. These two were not run apart | 3 of 100 | 113 |
| A pre-vote with a late answer is repeated | 2 of 100, and 4 of 300 | 116 |
| A first proposal of at most 2 KiB. It was built together with the previous row, changed no gap, and was removed | | |
| Three contact intervals instead of five across sites | 2 of 400 | 102 |

In both remaining seeds, the writes that the followers forward again fill a link of 5 to 9 Mbit/s ahead of the acknowledgement of the first batch. Pacing them would slow the same election on a wide link.
The test stays off by default, since any change of the replica reshuffles its seeds. `TestLossOfTheLeadersSiteCostsOneElectionAndTenRoundTrips` and `TestStallsBetweenSitesCauseNoRefusalAndNoElection` run in CI.

## Saturated links

The old monitor timed proposals, so it needed a flag for the followers' disks, and a leader had to keep proposing into a full link for it. The transport's acknowledgements precede the sync, so the new one reads their queue delay instead.
A threshold of 64 KiB/s cannot tell a leader whose links have slowed from an overload that would follow the leadership. The evidence is now a fall to a quarter of this leader's own recent throughput.
A leader whose links were always slow, but above 64 KiB/s, still stays. Finding that would need test traffic between the followers.

## A sudden delay

`distant_follower_without_samples_refuses_requests` required no refusal after the round trip rises to 1 s, and `TestIdleNodeThatIsCutOffAnswersWithinTheAttemptTimeout` requires one within 300 ms of a cut.
For 500 ms, no packet arrives in either, so no detector can pass both. The promise for cuts stays, and the case allows refusals for two round trips.

## Terminals that retry on their node

A terminal that repeats a refused write on its node for 300 ms has a p99 of about 280 ms under leader cuts (`bench --same-node-retry 300ms`).

| Option | Verdict |
|---|---|
| `Connection: close` with the 503 | Such a terminal dials the same node again |
| A redirect | It changes the status that programs of release 0.2.0 handle, and clients drop their credentials on it |
| Close all writers' connections at the first refusal, as a starved node does | Every client loses the 503, and a false alarm costs thousands of handshakes |
| Forward through a peer's client port | It works only if the cut spares that port |
| Close the connection when the same request ID is refused on it twice | Chosen. Other clients see no change |

It helps a terminal that moves on after a broken connection. One that stays even then cannot be helped by its node. Only the last option was built.
