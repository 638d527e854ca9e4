# A replacement that was cut off from the replaced node lost its last copy

Case: `replacement_discards_last_copy_of_cut_off_member`. A model developer reproduced it from a lead.

**How it showed.** Only node 3 retained a chunk whose archived copy was damaged. Its replacement had no link to it. `member list --wait` succeeded, and the first write got 503 on every node.

**Cause.** The leader removes a replaced node without a check of its own once the replacement has ended its copy. That copy took a peer for lost after 30 s of silence towards the replacement alone.

**Fix.** The replaced node is not lost while any member is connected to it, by [the common rule](rebuild_ignores_cut_off_holder.md).

**Tests.** `catchup/TestSilentMemberIsAPossibleHolderUntilItIsLost`, and the case. CI does not run the case, because on a loaded machine it comes close to the limit of 115 s.

**Cost.** With an archive, such a replacement reads the whole archive. If that is damaged, it waits until the link returns or the replaced node stops.
