# After an upgrade, the command decided a second genesis beside a node that release 0.3.0 had promoted

Case: `upgraded_command_ignores_half_delivered_promotion`. A model tester found it in the code, and the case then showed it. No release has it.

**How it showed.** Release 0.3.0 promoted node 1 only, which went down. The new command started nodes 2 and 3 with another genesis under the same ledger ID, and node 1 could not join them.

**Cause.** The command ignored a `promotion.json` of 0.3.0 that no running node confirmed.

**Fix.** While a node is silent, that file binds the command if enough nodes are still held with its state. [445](../decisions/445-evidence-of-an-earlier-promotion.md) has the options.

**Test.** `promotion/TestPromotionOfRelease030BindsWhileANodeIsSilent` and the case.

**Cost.** `standby cancel` needs every node in that state.
