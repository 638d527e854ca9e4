# The replacement of an isolated member discarded its last copy

Case: `replacement_discards_last_copy_of_isolated_member`. A model developer found it, as the limit of [the rule for lost members](rebuild_ignores_cut_off_holder.md).

**How it showed.** Only node 3 retained a chunk whose archived copy was damaged. It lost all its links during `member replace 3`, and was removed. The first write then got 503 on every member.
`member remove` of a stopped node, and [a rebuild beside one](rebuild_omits_last_copy_of_stopped_member.md), made the same assumption.

**Cause.** A member without a connection to any other counted as a lost disk, after 30 s or at its removal. No member can distinguish that from a stop or a partition.

**Fix.** Such a member is a possible holder of every chunk after `accept_loss_through`, so other copies must be read first.

- A deferred copy ends only after the archive has supplied what the other members have pruned. It copies from the member if that returns.
- The leader removes a lost, replaced voter during that copy only after a check of its own. A failure raises an alarm that names the member and the versions.
- `member remove` makes the same check. `--disk-lost` is the operator's statement that skips it for an unreachable member, and so also ends a replacement that waits.

**Failed attempt.** At first the flag only restored the earlier check. That still refused if the archive had an alarm and one other member had a chunk, although the removal of a lost disk reduces no copy count.

**Tests.** `tests/TestUnreachableHolderStaysUntilItReconnectsOrItsDiskIsLost` and `catchup/TestRemovalOfUnreachableMemberRequiresOtherCopiesOrLostDisk`.
`catchup/TestSilentMemberIsAPossibleHolderUntilItIsLost` expected a copy to end beside a lost member and a damaged archive, and now forbids it. Mutations: `last-copy/*-an-unreachable-*`.

**Cost.** Beside a dead member, a replacement, a rebuild and a removal read all pruned chunks from the archive. The new node reads them once for its readiness and once for its copy, and the leader of a replacement reads them too.
Meanwhile the new node serves and votes but is not ready, and the dead node stays a voter. They wait while the archive is unreachable or has an alarm. Only a removal resumes an interrupted read.
With a large archive, a plain `member remove` of a dead node needs a longer `--timeout`, repetitions or the flag. No format or peer message changes.

**Limits.** A leader or a replacement of an earlier release, or such a node that receives the removal, does not apply the rule. The removal of a learner is not checked.
