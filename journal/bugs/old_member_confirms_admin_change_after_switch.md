# After a planned switch, an old member confirms an admin's change from its stale state

Case: `old_member_confirms_admin_change_after_switch`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. A follower is paused during a planned switch. In the successor an admin sets a retention policy, removes a rule and adds a principal. HTTP requests that undo this reach the old follower, which resumes.

**Promise:** STANDBY-6 and STANDBY-12 (docs/operations/standby.md#promoting: a fenced cluster "decides no further request, and answers 503").

**Observed:** the policy's removal and the rule's addition got 200 `committed`, and the revocation got 404. The successor kept the policy and had no rule. A `GET` beside them got 503 or 421. 5 of 5 runs failed. The control, which resumes the follower first, passed 3 of 3. A new watch got 200, and a `progress` ID after the last kept one; resuming from it gave `transaction_invalid` (3 of 3).

**Cause:** internal/server/httpapi/dispatch.go:94 repeats the fence check after a read, but not for a write route or a watch. These routes answer from a linearizable read alone, if they find nothing to change: internal/server/service/retention.go:114, rules.go:55 and principals.go:195. The first check ran before the node had applied the fence.

**Elsewhere:** by reading, `PUT /v1/principals/{name}`, their conflict answers, the `transaction_invalid` and the suggested ID of `POST /v1/delete-prefix`, and changes of members. A cut link can replace the pause.

**Fix:** Every write route that can answer from a read checks the fence again after its handler, as do a refused credential and a new watch. Such a route may also have committed just before the fence, so its answer is 504 with an unknown outcome.

**Test:** the case.

**Cost:** An admin's change that commits just before a fence can be reported as unknown.
