# Expired requests and their copies occupied slow links after an overload

**Found by** a model tester as a lead, and reproduced by a model developer with the kernel's traffic shaping, which excluded the tester's proxy.

**How it showed.** Two of five nodes were down, and the leader's links shared 40 kB/s. After 20 s of overload, no write succeeded for another 40 s or more.

**Cause.** A follower sent all held requests again at each overdue answer, change of route and new connection, behind the copies that were still queued.
The leader proposed up to 32 MiB regardless of its links. Nothing in a stream's queue ends at its timeout.

**Fix.** `Transport.IsCongested` uses the stream's own acknowledgements. While it is true of the next hop, the forwarder sends nothing and defers its resend timers,
and a relay drops requests. A leader proposes nothing while a majority needs a congested stream. Requests thus wait where a timeout removes them.

**Tests.** The case recovered after 2 s, and not within 25 s before the fix. `TestForwardedRequestsDoNotAccumulateOnCongestedLinks`,
`TestProposalsDoNotAccumulateOnCongestedLinks`, `TestForwarderHoldsRequestsWhileItsStreamIsCongested`, and the mutations `congestion/`.
Without the forwarder's part, the first test failed with 15 of 20 seeds and the last with all 20. In the other five runs the requests went through the relay, which limits its own queue.

**Failed attempts.** With the forwarder's part alone, writes on shared links of 400 kB/s still failed 40 s after an overload of 50 s. With the leader's part they succeeded within 10 s.
A first simulator test, with one burst, passed without the fix.

**Cost.** Up to 250 ms more for a write after a congestion. The held requests form large batches, so commits under overload are less regular: one run at 400 kB/s had a gap
of 15 s or more and an election, which the run without the leader's part did not have. [One long shared queue](shared_link_queue_interrupts_commits.md) remains a problem.
