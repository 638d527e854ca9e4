# A promoted node trusted the old disk on its former host

Case: `promoted_node_trusts_old_disk_on_first_host`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** loss

**Observed:** A prepared node moves to another host, is promoted there, and confirms a write. It returns to its first host and the directory that stayed there, and the promotion is delivered again. It skipped its rejoin, and elected a leader with a node that was behind. The write became `invalid`.

**Cause:** An unclaimed sync marker speaks only for its host, and both hosts had one. The node thus registered no new incarnation on the second, and trusted the first.

**Fix:** Each marker has a random ID, and the promotion names that of each prepared node. On any other host the node rejoins ([decision 449](../decisions/449-a-standby-node-that-moves.md)).

**Test:** `standby/TestPromotionSparesANodeItsRejoinOnOneHostAtMost`, and the mutation `promotion/any-host-skips-the-rejoin`.

**Cost and limits:** A node that moves after the step prepare rejoins as after a power loss.
