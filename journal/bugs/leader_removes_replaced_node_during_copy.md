# The leader removed a replaced node that was cut off from it alone

Case: `leader_removes_replaced_node_during_copy`. A model tester found it.

**How it showed.** Only node 3 retained a chunk whose archived copy was damaged. It had no link to the leader, and was sending chunks to its replacement. After 30 s it was removed, and the first write got 503 on every node.

**Cause.** The leader overrode the replacement's incomplete copy after 30 s without a consensus message from the replaced node.

**Fix.** The node must also be lost by [the common rule](rebuild_ignores_cut_off_holder.md). The override remains, because a dead voter would otherwise stay for the hours that a copy can take.

**Test.** `simulation/TestLeaderKeepsAReplacedNodeUntilItIsLost`. Mutation: `last-copy/remove-a-node-that-is-silent-towards-the-leader`.

**Cost and limits.** Such a node stays a voter until the copy ends. A leader of an earlier release does not apply the rule.
