# A slow link from its relay leaves a follower behind without bound (open)

Case: `slow_relay_link_leaves_follower_behind`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. In sites of 2+2+1 under load, the link from the relay to its site peer carries 60% of the log's rate. The peer's own link to the leader is fast and idle.

**Promise:** SITE-6 and SITE-1 (docs/guides/sites.md); a slow relay "loses the role" (internal/replication/fanout/route.go:13).

**Observed:** 3 of 3 runs failed. After 35 s the peer was about 20,000 versions behind, its lag grew steadily, and all its default reads got 504. The leader still named the relay. Both controls had no lag. When commits needed that follower, in one run with two nodes killed, the leader fell back and it caught up within 3 s. Nothing was lost.

**Cause:** `recordContact` (internal/replication/fanout/route.go:124) clears the suspicion after any progress, and the lenient timeout needs 500 ms without any. `selectRoute` keeps the present relay. The relay itself is current, so it never "falls behind". No rule compares the follower's rate with the log's.

**Elsewhere:** the relay passes entries on uncompressed within a site, so that link needs more bandwidth than the one between sites (690 against 580 kB/s here). A file copy also keeps a slow source (`rebuild_keeps_slow_source`).

**Fix hint:** fail the relay once a relayed follower's lag behind that relay has grown for a second or so.
