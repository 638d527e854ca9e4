# Brief pauses of a relay double the traffic into its site for up to 30 s (open)

Case: `brief_relay_pauses_double_site_traffic`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault, repeated. In sites of 2+2+1 under load, the relay (node 3) pauses for 100 to 200 ms several times, under 30 s apart. A busy host also caused it.

**Promise:** SITE-2 and SITE-6 (docs/guides/sites.md); "The two followers then swap roles" (docs/internals/architecture.md:229).

**Observed:** 3 of 3 runs sent 2.0 copies; both controls passed. With kernel TCP at a fifth of the scale (6,000 handoffs/s; the guide's link size, 33 Mbit/s), six pauses of 100 ms filled the link. Healthy node 4 was not ready for 45 s, and fell 67,000 versions behind. With node 5 down too, the p99 wait was 2.6 s, against 0.25 s without pauses. Nothing was lost.

**Cause:** internal/replication/fanout/route.go:158-164 bars node 3 as node 4's relay, for a backoff that doubles to 30 s. Node 3 keeps its direct copy: it is flushed first, and `isNextInLine` (line 67) lets only the higher ID wait. Node 4 then takes a second copy (line 71). Live entries bypass the window (sender.go:269).

**Elsewhere:** a relay with a capped disk caused two copies for 14 s.

**Fix hint:** while a follower is barred as its site peer's relay, make it wait and take its entries from that peer.
