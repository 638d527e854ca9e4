# One clock jump made the retry of a moved token execute twice

Case: `clock_jump_repeats_key_of_moved_token`. Found by a model tester. Release 0.3.0 also executes twice, since its keys follow no credential.

**How it showed.** A token moved, and the clocks jumped three days ahead. The retry of a request from before the move committed again, although its key was still retained.

**Cause.** A move was dropped after 48 hours of the majority's wall time, whereas keys expire by `ForgottenDates`, which resists jumps.

**Fix.** A move is kept for as long as the request table can hold a key that precedes it. The node reads no clock for that. [470](../decisions/470-ownership-follows-the-ledgers-order.md) has the rule, the options and the cost.

**Test.** `tests/TestKeyedRequestsMatchTheModelOfMovingCredentials` compares 1,200 seeded steps with a model. The mutation `order/clock-jump-drops-former-holder` restores this fault.
