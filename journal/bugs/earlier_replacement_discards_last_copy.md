# A replacement by nodes of an earlier release discards the last copy of a chunk

Case: `earlier_replacement_discards_last_copy`. It was known as a limit of [the check of a removal](replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** Only node 3 retained a chunk whose archived copy was damaged. It stopped during `member replace 3`. With a leader and a replacement of 0.2.0-dev it was removed, and no member returned the first write.
With current nodes it stays a voter. Release 0.1.0 was not tried, nor was a cluster in which only one of those two nodes is old.

**Cause.** That release removes the replaced node without reading the archived copies.

**Why this release cannot fix it.** This follows from the code, and no change was tried. The leader alone plans the removal of a replaced node, once the replacement reports that it has its chunks. In the case both run the earlier release, and the holder is stopped.
No peer message lets a follower refuse that step. The membership record commits like any other entry, and every later leader completes it.
If the nodes of the earlier release are a majority, they need no upgraded node for it. Otherwise an upgraded follower could only withhold its acknowledgement or its signature, which stalls the cluster instead of cancelling the removal.
Deposing every leader of an earlier release would avoid the decision only where an upgraded node can be elected first, so it is no guarantee either.

**How it ended.** Nodes of 0.1.0 and 0.2.0-dev are now refused as peers, so none can take part in a removal. The case now runs release 0.2.0 in their place, with the same steps and the same check, and passes.
