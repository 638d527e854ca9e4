# After brief pauses of its relay, a returning node falls further behind (open)

Case: `barred_relay_stops_catch_up_of_site_peer`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** several faults. A site of two returns under load, over a link of 1.5 times the log's rate. Its relay then pauses five times for 80 ms. On virtual machines, steal time apparently sufficed.

**Promise:** SITE-6 ("converges on any link that carries more than the live log") and SITE-2 (docs/guides/sites.md).

**Observed:** 5 of 5 runs failed; 3 of 3 controls passed. Node 4 gained 1,800 to 4,900 versions while the leader gained about 15,800. Pauses of 200 ms with equal logs passed, because the roles swapped. On separate virtual machines at 30,000 handoffs/s, the relay was declared failed 18 times. After the documented 450 s, over half of the lag remained. Nothing was lost.

**Cause:** internal/replication/fanout/route.go:129 fails a relay after about 15 ms, and line 155 bars it for up to 30 s, although it answers again at once. Line 71 then marks the direct route as a second copy, which gets no credit (sender.go:274). That node receives only part of the spare bandwidth, and takes it from its site peer's catch-up. The roles cannot swap, because its log is shorter.

**Elsewhere:** the same backoff causes brief_relay_pauses_double_site_traffic. Making the barred follower wait, as hinted there, would stop it entirely here.

**Fix hint:** while no commit needs the follower, always use the lenient timeout, and end the backoff when the relay answers again.
