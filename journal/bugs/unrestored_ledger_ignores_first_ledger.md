# A ledger that was never restored executes a request that names another first_ledger (open)

Case: `unrestored_ledger_ignores_first_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault and an operator's omission. The source of a restore still runs. A request commits in the new ledger, with that ledger as `first_ledger`. Its retry reaches an old node, without `Ledger-Id`.

**Promise:** SESSION-1 and SESSION-5 (docs/reference/api.md#after-a-restore: with another ledger "the request never executes"). That section describes only restored ledgers.

**Observed:** the retry gets 200, and the addition has executed in both ledgers (3 of 3 runs). The control, in the other direction, gets 410.

**Cause:** internal/server/service/identity.go, `resolveIdentity`, compares `first_ledger` only if `retiresRequests`, which is false without a parent.

**Elsewhere:** by the code, a request that was meant for another port's cluster executes too.

**Fix hint:** refuse a foreign `first_ledger` in a ledger without a parent, with 421.
