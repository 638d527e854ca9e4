# Later keys of a token's former principal replaced the outcomes of its new one

Case: `former_holder_shadows_idempotency_key`. Found by a model tester. No release has it; decision 403 introduced it.

**How it showed.** After a token had moved, both principals used equal keys. A retry of a committed request got `request_conflict`, and a first attempt got the other principal's ID and never executed.

**Cause.** The entry node took any outcome under a former holder, whenever that was decided.

**Fix.** Only an outcome from before the credential left counts, also for refusals and for a pinned certificate. [444](../decisions/444-only-earlier-outcomes-follow-a-credential.md) has the options.

**Test.** `tests/TestMovingTokensKeepTheirOutcomesAndGainNoOthers` compares 600 seeded steps with a model. No test moves a pinned certificate in this way.

**Cost.** A local lookup per former holder, in place of a round trip.
