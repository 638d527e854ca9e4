# An earlier outbox conflicted with its own claim in a mixed cluster

Case: `earlier_outbox_conflicts_with_own_claim_in_mixed_cluster`. Found by a model tester.

**How it showed.** After a restore, a client of 0.2.0-dev sent an entry under the retired tag to a node of that release, and under the current tag to a current node. It crashed before the acknowledgement, and then stopped with `outbox_copied`. This was a regression of [another fix](upgraded_outbox_conflicts_with_own_claim.md).

**Cause.** The second attempt made an ordinary claim. The repeated first attempt made an unclassified one, and after the conflict the node submitted the same content again.

**Fix.** After an unclassified claim conflicts, the node submits the ordinary content, which matches only for the same principal. The request has a retired ID and so cannot execute, and its retry under the current tag finds the outcome.

**Test.** `service/TestClaimsOfARestoredLedger`, with the mutations `outcomes/unclassified-claim-conflicts-with-ordinary` and `outcomes/earlier-outbox-misses-retired-outcome`.

**Rejected design.** The first patch did so unconditionally. From reading the code, after two restores that would let a copy with an earlier client repeat an entry that had committed under the intermediate ledger's tag. The conflict therefore stands if any retired tag has an outcome.

**Cost.** One local lookup for each such conflict. A copy with an earlier client and a batch from before the restore again reports `ledger_restored` for an entry that another copy has executed, as the README's known issues describe for the opposite order.

**How it ended.** Claims ended with [one request identity](../decisions/155-clients-under-one-identity.md), and nodes and clients of 0.2.0-dev are refused, so the case is gone. `upgraded_outbox_conflicts_with_own_claim` and `tests/TestUpgradeLosesAndRepeatsNoEntryOfOldAndNewOutboxes` replace it.
