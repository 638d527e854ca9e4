# A node with a slow link suppressed the hedges of a large read

Case `slow_node_suppresses_hedging`. Found by a model tester. It was a regression of the [fix for a slow downlink](hedge_starves_slow_downlink.md), whose rule this replaces.

**How it showed.** Reads of 500 kB timed out on a node that sent 100 kB/s, although the other nodes were fast.

**Cause.** The first attempt to receive 4 KiB excluded all others for as long as any byte arrived. One copy cannot show whose link is slow.

**Fix.** Hedges start as usual, and the call compares the copies at each twentieth of the time that an attempt has. It drops one that is behind and at most twice as fast as the leading one, which is the result on a shared link.
A copy that was overtaken also penalizes its endpoint. After two drops, no attempt starts until the leading copy stalls or fails.

**Test.** `tests/TestConformanceOfANodeWithASlowLink`, for both clients. `TestConformanceOfASlowDownlink` is unchanged.

**Cost.** On a shared slow link, two copies each take half of it for up to two intervals. That is up to a tenth of the attempt timeout, plus the bytes in flight when a copy is dropped.
A node that becomes slow only after both comparisons keeps the call until it stalls or the attempt times out.
