# A retry with Idempotency-Key executes again after its token moved to another principal (open)

Case: `idempotency_key_repeats_after_credential_moves`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault, a lost response, while an admin renames the principal by revoking it and giving its token to a new one.

**Promise:** "Every retry ... gets the first outcome" (docs/reference/guarantees.md#promises). The same page, SESSION-7 and ACCESS-5 state the limit.

**Observed:** the same bytes get 200 twice with different IDs, and the counter is 2 (3 of 3 runs). The control, which changes the principal's grants, passes.

**Cause:** internal/server/service/identity.go:43 turns the key into a client ID, and such IDs are scoped to the principal.

**Elsewhere:** by the manual, chosen IDs and a repeated import.

**Fix hint:** refuse a token that another principal held within 24 hours, or scope keys to the credential too.
