# A deposed leader answers `out_of_order` although the predecessor was reported committed (open)

Case: `deposed_leader_answers_out_of_order`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. The leader's peer links stall and the others elect a successor. A session commits request 1 there, and sends request 2 with `after` 1 to the former leader.

**Promise:** SESSION-4 (docs/reference/api.md#order); CORE-16, a node without a majority answers 503.

**Observed:** 409 `out_of_order` with `last_request_number` 0, in the first round of 5 of 5 runs. The control cuts off a follower: 2 of 2 runs passed, with 503 each time. A random run under load met it once. Nothing executes wrongly and the shipped clients retry, so the harm is small. An HTTP client gets a 409 that contradicts its 200, and is told to resend, not to try another node.

**Cause:** internal/replication/sequencer/evaluate.go:146 replies at once. order.go:29 argues that the answer discloses only committed state. But "not decided" is a statement about the present, which needs a majority's confirmation, as the statuses `pending` and `unknown` do.

**Elsewhere:** evaluate.go:119, for retired requests. client/import.go:209 takes `last_request_number` from this answer; by my reading a low value costs only round trips.

**Fix hint:** release the reply with the next committed batch or a read round. Or document that the answer can be outdated.
