# After a crash just behind a revocation, a node that is not ready accepts the revoked token for status requests (open)

Case: `revoked_token_reads_status_after_crash`. A model developer wrote it for a known limit of [the saved table of principals](restart_without_replica_forgets_principals.md).

**Trigger.** Three nodes. The admin changes one principal and at once revokes gate-17. Node 1 refuses that token, and all nodes are killed within 100 ms. Only node 1 returns. The case tries five times.

**How it shows.** The node refused the token before the crash, and answered it with 200 after its restart without peers.

**Cause.** The node pauses for 100 ms between two writes of `principals.json`, so a crash loses the last change from that file.

**Fix.** None is built.
