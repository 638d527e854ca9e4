# A longer route makes a healthy remote node not ready

Case: `longer_route_makes_healthy_remote_node_unready`. A model tester found this regression of [490](../decisions/490-a-slow-node-by-its-result.md) before any release had it. No answer was wrong.

**How it showed.** The round trip to a site rose from 6 to 160 ms. Its nodes were not ready for 11 to 13 s, and refused about one write in ten.

**Cause.** The time on the link counted against the node, less an allowance from the minimum round trip. That minimum keeps its former value for 5 to 10 s, and a verdict took 4 s.

**Fix.** The time on a link is no evidence against a node, so the verdict no longer depends on a current distance ([493](../decisions/493-only-a-local-delay-is-evidence.md), which also has the cost).

**Test.** The case, and the seeded `TestOnlyItsOwnDelayMakesANodeSlow`. `TestFollowerBehindASlowLinkStaysReady` runs the replicas.
