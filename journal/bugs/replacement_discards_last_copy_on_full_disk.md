# The replacement of a node with a full disk discarded its last copy

Case: `replacement_discards_last_copy_on_full_disk`. A model tester found it.

**How it showed.** Only node 3 retained a chunk whose archived copy was damaged. Its disk filled, and `member replace 3` removed it after 30 s. The first write got 503 on every node.

**Cause.** A closed replica sends no consensus message, which the leader took for a lost disk.

**Fix and test.** Those of [a node that is cut off from the leader](leader_removes_replaced_node_during_copy.md). `catchup/TestSilentMemberIsAPossibleHolderUntilItIsLost` covers the replacement's side.

**Cost.** The replacement of such a node reads the whole archive first. If that is damaged, it waits until the node has free space or stops.
