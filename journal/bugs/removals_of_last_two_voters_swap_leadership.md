# Removals of the last two voters swapped the leadership

Seed 1172 of `TestRandomSites` showed it at commit 0273687b; later commits may draw differently.

**Symptom.** Two voters remain, and an operator requests the removal of each at the same time. The leadership changed every 11 ms, about 900 times, and no record
committed until the test's timeout of 10 s. The links were healthy by then. The simulated operator repeats a request for ever; a real command ends at its timeout.

**Cause,** from the trace and the code. A leader leaves its own removal to a successor (`proposeMembership`). Each new leader received the request for its own removal first, and so
handed over again. `transferInterval` does not slow this, because it belongs to state that each change of term resets.

**Fix.** For its first 200 ms, a leader drops the request for its own removal, which the sender repeats every 20 ms. It executes the other removal meanwhile, and its own is then refused.

**Test.** `TestSimultaneousRemovalsOfBothVotersDoNotSwapTheLeadership`.
