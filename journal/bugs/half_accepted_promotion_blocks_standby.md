# A promotion that one of three standby nodes has accepted can be neither completed nor withdrawn if the second is lost and the third never prepared it (open)

Case: `half_accepted_promotion_blocks_standby`. A model developer wrote it for a known limit of [decision 393](../decisions/393-deciding-a-promotion.md).

**Trigger.** A standby has three nodes, of which node 3 is down. During a planned switch, node 2 is lost for good just before it receives the step "commit". Node 3 returns. The operator repeats "standby promote", and then runs "standby cancel".

**How it shows.** `standby promote` failed with `the node is not held with the state of this promotion` from the third node, and `standby cancel` with `the switch ... is decided`. Neither cluster committed a write.

**Cause.** The lost node may have accepted too, so the promotion cannot be withdrawn, and the third node has no prepared state with which to accept it. `restore` remains.

**Fix.** None is built.
