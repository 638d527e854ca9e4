# One unreadable block stopped the archiving

Case: `unreadable_increment_stops_archiving`. Found as a sibling of [backup_never_repairs_unreadable_block](backup_never_repairs_unreadable_block.md).

**How it showed.** With EIO in the last increment, the node reported the archive as unreachable, and stored nothing more.

**Cause.** The nodes' checks took every failed read for an outage.

**Fix.** A node reads through the same confirming bucket as the commands. Its verdict also requires that a new object is readable, and that the block then fails again.

**Test.** `archive/TestNodeTakesOnlyASingleUnreadableObjectForDamage`, and the mutation `restore-source/node-takes-outage-for-damage`.

**Cost.** The first reads of an unreadable block take 3.75 s, also for a client, and each failed one writes a small object.
