# A ledger that was never restored executed a request that named another `first_ledger`

Case: `unrestored_ledger_ignores_first_ledger`. Found by a model tester on release 0.3.0.

**How it showed.** An addition committed in a restored ledger, and its retry executed again in the source, which still ran.

**Cause.** The entry node compared `first_ledger` only in a ledger that retires requests.

**Fix.** A ledger without a parent, or with only planned switches before it, voids a request whose `first_ledger` names none of its line. The answer is 410 `ledger_restored`, as the manual already said.

**Test.** `tests/TestRequestOfAnUnrelatedLedgerNeverExecutes`.

**Rejected.** The tester proposed 421. Clients retry that, so an outbox whose batch names another ledger would never get a result.
