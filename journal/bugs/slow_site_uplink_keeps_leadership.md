# A slow uplink of the leader's site limited the whole cluster until it ended

A model tester found this on release 0.3.0. The case is `slow_site_uplink_keeps_leadership`.

**How it showed.** In sites of 2+2+1, the links of the leader's site fell to a seventh of the log's rate. The three other nodes were a fast majority, but committed 36 of 300 writes a second.

**Cause.** The leader detected its saturated links, but its site peer had the longest log and succeeded it. That node shared the uplink, had never seen a higher rate, and so stayed.

**Fix.** The leader [excludes](../decisions/500-one-exclusion-list.md) itself and the voters behind the same uplink, which then campaign after a majority of the others has had its round.
A new leader also inherits its predecessor's peak throughput. That covers the sibling in which delayed heartbeats elect the site peer before any verdict.

**Test.** The seeded `TestFastMajorityLeadsAndServesTheFullRate`.

**Cost.** One heartbeat a second carries about six more bytes. An excluded voter that alone has the longest log starts its campaign later.

**Sibling.** [Slow links towards the leader](slow_inbound_links_keep_leadership.md) had the same effect.
