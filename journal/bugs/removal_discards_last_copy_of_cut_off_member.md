# A removal discarded the last copy of a member that was cut off from one node

Case: `removal_discards_last_copy_of_cut_off_member`. A model developer reproduced this limit of [an earlier fix](removal_discards_last_copy_of_slow_member.md).

**How it showed.** Only node 3 retained a chunk whose archived copy was damaged. It was ready, but had no link to node 1. `member remove 3` through node 1 succeeded, and the first write got 503 on every node.

**Cause.** Only the checking node's own connection counted. Even with one, the check of a silent member omitted the chunks that the others had pruned.

**Fix.** The node asks its peers, on the new peer route `/connection`, whether one is connected to the leaving member. If so, that member may have every chunk after `accept_loss_through`.

**Tests.** The case, which CI requires, and `catchup/TestSilentConnectedMemberMayHaveWhatTheOthersPruned`. Mutation: `last-file-holder-slow-beside-pruned`.

**Cost.** Removing a connected but silent member reads the whole archive, and can end with a timeout; stop that member first. A peer of an earlier release reports no connection.
