# A repeated request on a peer makes a healthy node not ready

Case: `repeated_request_on_peer_makes_healthy_node_unready`. A model tester found this regression of [490](../decisions/490-a-slow-node-by-its-result.md) before any release had it. No answer was wrong.

**How it showed.** With five nodes in three sites, the only client of the leader's site peer repeated one committed request. After about 8 s the leader was not ready, and refused about one write in twenty.

**Cause.** A repetition needs no commit, but counted as a fast write of the peer. The leader's wait for its distant majority was then several times that reference.

**Fix.** The wait for a commit is no evidence against a node, and the reference is at least the commit latency ([493](../decisions/493-only-a-local-delay-is-evidence.md), which also has the cost).

**Test.** The case, and the seeded `TestOnlyItsOwnDelayMakesANodeSlow`.
