# A node of an earlier release removes the last holder of a chunk

Case: `earlier_node_removes_last_holder`. It was known as a limit of [the check of a removal](replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** Only node 3 retained a chunk whose archived copy was damaged. A follower of 0.2.0-dev accepted `member remove 3` under a current leader, and the first write then got 503 on every member. An upgraded follower refuses. Release 0.1.0 was not tried.

**Cause.** The node that receives the request verifies the copies, and that release does not read the archived ones. The leader does not repeat the check.

**Failed attempt.** In a prototype, the leader held back each removal that an earlier release forwarded, ran `checkRemoval`, and sent a refusal if that failed. The case passed.
But in the same cluster the removal of a node whose disk was deleted, which succeeds today, was then refused. The refusal advised `--disk-lost`, which the earlier node rejects as an unknown parameter. An upgraded node would have to receive that request.
The forwarded request also carries no timeout for the read of a large archive, and the prototype did not tie its result to the membership that it had checked. That belongs in the leader's change coordinator, which was too risky to change just before the release, so the prototype was not kept.

**What a fix needs.** That check in the coordinator, with a refusal that directs the operator to an upgraded node. It would cover only an upgraded leader: [under an earlier one](earlier_replacement_discards_last_copy.md), no code of this release takes part in the decision.

**How it ended.** Nodes of 0.1.0 and 0.2.0-dev are now refused as peers, so none can take part in a removal. The case now runs release 0.2.0 in their place, with the same steps and the same check, and passes.
