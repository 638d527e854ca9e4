# A repeated promotion started a second history under one ledger ID

Case: `repeated_promotion_discards_served_decision`. Found by a model tester on release 0.3.0.

**Class:** loss

**Observed:** Nodes 1 and 2 are promoted and confirm a write. Node 1 is down, node 2 is installed again, and node 3 has missed the promotion. Two repeats of the command made nodes 2 and 3 serve without the write.

**Cause:** The command took two nodes without a hold for a cancellation, and deleted `promotion.json`. It also converted no node directory while one node was pending.

**Fix:** [Decision 393](../decisions/393-deciding-a-promotion.md) never deletes that file, and already passed the case. An earlier copy of the directory could still decide again, since node 2 had forgotten its vote. The command now refuses if the silent nodes and those without a sync marker are a majority ([decision 415](../decisions/415-the-sync-marker-of-a-standby-node.md)). It also refuses in a directory with `trust.json`, and converts the promoted nodes' directories at once.

**Test:** `tests/TestReinstalledNodeStartsNoSecondHistory`, and the mutation `promotion/forgotten-promotion-decided-again`.

**Cost and limits:** With one node down and another rebooted since the cluster's loss, a first promotion needs `--confirm-never-served`. In the case itself two of three disks are empty, so the cluster waits for the operator even after node 1 returns; a first version of the test wrongly expected it to serve.
