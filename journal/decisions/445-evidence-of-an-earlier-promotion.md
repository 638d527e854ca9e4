# 445. Evidence of an earlier promotion

**Problem.** The command of [393](393-deciding-a-promotion.md) misread three kinds of evidence.

| Evidence | Rejected | Chosen |
|---|---|---|
| A node knows a successor | Skip the check for this standby's ledger ID, which would admit a second genesis under it | A statement with the genesis hash of an accepted or recorded promotion proves the decision, since only a member publishes one |
| A `promotion.json` of 0.3.0, and a silent node | Always continue the file, which is the loss that 393 ended; always refuse, which blocks a failover | A node that is still held with the file's state, and has accepted no ballot, counts as having accepted it below all ballots. The ordinary rules then apply |
| The cluster gives no state | Refuse after every failure, so that a switch whose cluster is lost would need `--accept-loss` although it loses nothing | Refuse after a status 4xx or a TLS failure, unless the answer names this successor |

A continued promotion has no step prepare, so the acceptance now writes [the mark](415-the-sync-marker-of-a-standby-node.md) too. It follows the same check of the command. Without it, nodes that 0.3.0 had prepared would wait for the silent one.

**Cost.** If only one running node has the state of the recorded promotion, the command waits for the silent node, as it does for a promotion of its own.

**Limits.** From a copy of the directory without that file, the command cannot know the promotion of 0.3.0, and decides another, as 0.3.0 did.
A cluster that serves behind a partition, after `standby remove` has lifted a final fence on the operator's wrong word, still counts as lost. Both follow from reading.
