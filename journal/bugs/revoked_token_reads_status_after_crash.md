# After a crash just behind a revocation, a node that is not ready accepts the revoked token for status requests

Case: `revoked_token_reads_status_after_crash`. A model developer wrote it for a known limit of [the saved table of principals](restart_without_replica_forgets_principals.md).

**Trigger.** Three nodes. The admin changes one principal and at once revokes gate-17. Node 1 refuses that token, and all nodes are killed within 100 ms. Only node 1 returns. The case tries five times.

**How it shows.** The node refused the token before the crash, and answered it with 200 after its restart without peers.

**Cause.** The node pauses for 100 ms between two writes of `principals.json`, so a crash loses the last change from that file.

**Fix.** Before the node refuses a request's credential, it ends that pause and waits until the file has the table's revision ([456](../decisions/456-saving-principals-before-a-refusal.md)).

**Test.** The case, `service/TestCredentialIsRefusedOnlyAfterThePrincipalsAreSaved` and the mutation `answers/refusal-precedes-saved-principals`.

**Cost and limit.** A 401 just after a change of principals waits for the file's sync, for 1 s at most. The change can still be missing from the file if the write fails or takes longer, or if the node
has authenticated no request with that credential since. The node then answers status requests like one that has not learned of the change.
