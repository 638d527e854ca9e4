# A pinned certificate got the outcomes of a later holder of its common name

Case: `later_holder_of_common_name_shadows_pinned_key`. Found by a model tester. No release has it; decision 403 introduced it.

**How it showed.** A certificate was pinned, and its common name was later given to a principal that had used an `Idempotency-Key`. The certificate's first request with that key got status 200 with the other principal's ID, and never executed.

**Cause.** The node took the present holder of the common name for its holder at the time of the pin.

**Fix.** The node also records when a principal gains a credential, and resolves the certificate as of each change. [470](../decisions/470-ownership-follows-the-ledgers-order.md) has the rule, the options and the cost.

**Test.** `tests/TestKeyedRequestsMatchTheModelOfMovingCredentials` compares 1,200 seeded steps with a model. The mutation `order/later-holder-of-common-name-counts` restores this fault.
