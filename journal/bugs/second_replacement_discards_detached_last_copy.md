# A second replacement discarded the first node's detached last copy

Case: `second_replacement_discards_detached_last_copy`. A model tester found it.

**How it showed.** Node 4 waited to replace node 3, which had the only intact copy of a chunk in `ledger.detached`. After `member replace 4`, the leader removed both nodes, and no member had the first write.

**Cause.** Node 5 checked only the node that it replaced directly, and ended its copy. The leader then passed node 4's replacement of node 3 on to node 5, which was already complete.

**Fix.** A replacement checks each node of `membership.ListReplacedIDs` before it ends its copy, and counts none of them as a remaining holder. It also checks [the other members' detached chunks](wipes_discard_detached_last_copies.md).

**Tests.** The case, which CI requires, and `membership/TestReplacedIDsIncludeThoseOfAnUnfinishedReplacement`. Mutation: `last-copy/check-only-the-last-replaced-node`.

**Cost.** The second replacement waits as the first did, and both replaced nodes stay members meanwhile, unless they are lost.
