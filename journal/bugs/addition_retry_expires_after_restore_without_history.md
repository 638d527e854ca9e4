# A restored ledger answers request_expired to the retry of a committed addition whose record it lacks (open)

Case: `addition_retry_expires_after_restore_without_history`. A model developer wrote it for a known limit of [the fix of a wrong outcome](addition_retry_conflicts_after_restore.md).

**Trigger.** An addition with a request ID commits. The backup is restored with --skip-history, which keeps the addition but not its record, and the client sends the same request again.

**How it shows.** The retry got 410 with the outcome `unknown`, and the first transaction ID in the error. It did not execute again.

**Cause.** Without the record, the node cannot tell the retry from another request under the same ID.

**Fix.** None is built.
