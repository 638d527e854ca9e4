# A repeated promotion refused its own statement

Case: `own_statement_blocks_repeated_promotion`. Found by a model tester. No release has it.

**How it showed.** Only node 1 received the decision of `standby promote --accept-loss`, and then went down. Each repeat failed with "already has the successor", and `standby cancel` was refused.

**Cause.** The other nodes had polled the statement of node 1, and the command refused every known successor.

**Fix.** A known statement that names the genesis of an accepted promotion proves the decision. `promote` delivers it, and `cancel` refuses to withdraw it. [445](../decisions/445-evidence-of-an-earlier-promotion.md) has the options.

**Test.** `promotion/TestOwnStatementProvesTheDecision` and the case.

**Cost.** None.
