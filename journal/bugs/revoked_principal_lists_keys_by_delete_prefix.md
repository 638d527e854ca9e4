# A revoked principal read later key names through delete by prefix

Case: `revoked_principal_lists_keys_by_delete_prefix`. Found by a model tester on release 0.3.0.

**How it showed.** A principal sent the heads of its requests, was revoked, and then sent the bodies. Each `next_start_after` named a later key.

**Cause.** The route is a write, whose principal the leader checks. A page without due keys submits nothing.

**Fix.** The node confirms the principal after each of the request's reads, which are linearizable, and the certificate if nothing was deleted. Changes of rules and policies, which can also answer without submitting, confirm it too.

**Test.** The case.

**Cost.** None.
