# Short transactions on large values make a healthy node not ready

Case: `transactions_on_large_values_make_healthy_node_unready`. A model tester found this regression of [490](../decisions/490-a-slow-node-by-its-result.md) before any release had it. No answer was wrong.

**How it showed.** Eight connections to one node repeated a transaction that deletes 20 values of 1 MB on a condition that fails. After about 4 s that node answered `/readyz` with 503, and refused writes of a terminal that waited no longer than the others.

**Cause.** A write counted as small by the size of its request. The leader's reads of the large values then counted as the entry node's own latency.

**Fix.** Only a node's stalls and a leader's time per read of a small value are evidence against it ([493](../decisions/493-only-a-local-delay-is-evidence.md), which also has the cost).

**Test.** The case, and the seeded `TestOnlyItsOwnDelayMakesANodeSlow`. `TestReadDurationDoesNotGrowWithTheCostOfARequest` covers such requests through the leader.
