# A repeated promotion let a node with an old disk vote

Case: `repeated_promotion_trusts_old_disk`. Found by a model tester on release 0.3.0.

**Class:** loss

**Observed:** A standby node's disk is copied after the step prepare. The promoted cluster confirms a write on that node and one other. The node reboots from the copy, and `standby promote` is repeated while the other holder is paused. A linearizable read got 404, and the write's ID became `invalid`.

**Cause:** A process that received the decision took its disk for current. A delivery can come at any later time, and the old hold file had the right state ID, so the node wrote an intact log and skipped its rejoin.

**Fix:** The node skips the rejoin only if its volatile sync marker says that it has never been a member ([decision 415](../decisions/415-the-sync-marker-of-a-standby-node.md)). A reboot removes that mark, and a member overwrites it.

**Test:** `standby/TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin`, and the mutation `promotion/old-disk-skips-its-rejoin`.

**Cost and limits:** A node that reboots between its preparation and the decision rejoins as after a power loss.
