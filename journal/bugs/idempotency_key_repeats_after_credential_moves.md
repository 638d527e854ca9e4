# A retry with an `Idempotency-Key` executed again after its token had moved to another principal

Case: `idempotency_key_repeats_after_credential_moves`. Found by a model tester on release 0.3.0.

**How it showed.** The same bytes got 200 twice, and the counter was 2.

**Cause.** The key is scoped to the principal, but a retry only has the same credential.

**Fix.** For 48 hours after a credential has left a principal, the entry node first asks the leader for the outcome under that principal. [403](../decisions/403-a-key-follows-its-credential.md) has the options.

**Test.** `tests/TestIdempotencyKeyFollowsItsCredential` and `tests/TestOnlyARetryUnderAMovedCredentialWaitsForTheArchive`.

**Cost.** After its start, and after a change of the caller's principal, a node reads the recent changes of principals before it serves such a request. If those records are pruned and the archive is down, a key that another principal used before the change gets 503.
