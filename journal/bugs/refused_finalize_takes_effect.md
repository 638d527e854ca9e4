# A refused finalize step took effect when the former leader returned (K17)

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/refused_finalize_takes_effect.py`.

**How it showed.** The leader died after it had raised its minimum cluster version. A second request got 409 `change_refused`, and the upgrade completed when that node returned.

**Cause.** The raised minimum is in no log, so the next leader took its refusal for final.

**Fix.** A refusal is final only if every voter has answered the leader in its term, and so has passed on its minimum. Otherwise the answer is 503 with an unknown outcome, and says that the step may complete.

**Tests.** `TestLaterFinalizationIsNotRefusedWhileAFormerLeaderIsDown`.

**Cost.** While a voter has been down since before the last election, `upgrade finalize` retries until its timeout instead of failing at once. An entry node that runs 1ef112a still answers 409, with the new text.
