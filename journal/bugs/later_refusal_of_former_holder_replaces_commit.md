# After a corrected clock jump, the retry of a committed request was refused

Case: `later_refusal_of_former_holder_replaces_commit`. Found by a model tester. No release has it; decisions 403 and 444 introduced it.

**How it showed.** While the ledger's time was ahead of the clocks, a token moved and committed a request. Its former principal was then refused for the same key and content, and the token's retry got that refusal.

**Cause.** A refusal has no version, and one with the time of the move counted as earlier. In that period all batches have the same time.

**Fix.** Equal times prove no order, so such a refusal is never returned. The caller gets its own principal's outcome, or else an unknown one. [470](../decisions/470-ownership-follows-the-ledgers-order.md) has the rule, the options and the cost.

**Test.** `tests/TestKeyedRequestsMatchTheModelOfMovingCredentials` compares 1,200 seeded steps with a model. The mutation `order/refusal-at-equal-time-counts` restores this fault.
