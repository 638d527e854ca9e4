# A leader whose inbound links were slow kept the leadership, and nothing committed

The model that fixed [the slow uplink](slow_site_uplink_keeps_leadership.md) found this on release 0.3.0, by reversing the direction of that fault. The case is `slow_inbound_links_keep_leadership`.

**How it showed.** The links from both followers to the leader fell to 30 kB/s, under 600 handoffs a second through those followers. The leader stayed, and committed nothing in the measured 15 s.

**Cause.** The detection of saturated links read only the leader's own queues. The requests waited on the followers, so the log starved and the leader's links were idle.

**Fix.** A follower's response to a heartbeat carries the rate of its link to the leader while requests wait for that link. If every majority has such a follower, and both the sum of those rates and the log's rate are slow by the existing rule,
the leader asks for an election and is [excluded](../decisions/500-one-exclusion-list.md). The case then committed 609 versions a second.

**Tests.** `detector/TestOnlySlowRequestLinksOfEveryMajorityReplaceTheLeader` and the mutation `exclusions/request-queues-are-ignored`. Only the case covers the path from the follower to the leader.

**Cost.** The leader cannot tell its slow downlink from slow uplinks of most followers. No fast majority exists then, and the election is needless; the next leader waits five minutes before another.

**Failed attempt.** The first version reported the link's present queue and its highest recent rate, and the case failed in 1 of 16 runs. The queue drains in bursts, and each dip restarted the leader's timeout. A follower now reports the mean of a second.
