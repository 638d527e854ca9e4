# A deposed leader answered `out_of_order` although the predecessor had committed

Case: `deposed_leader_answers_out_of_order`. Found by a model tester on release 0.3.0.

**How it showed.** A session committed request 1 through the new leader, and request 2 got 409 with `last_request_number` 0 from the old one, in 5 of 5 runs.

**Cause.** The leader answered at once, because the answer discloses only committed state. But "not decided" is a statement about the present, which needs a majority.

**Fix.** `out_of_order`, and `ledger_restored` for a retired request, are released when the current batch commits. The batch is proposed even if it holds nothing else.

**Test.** `sequencer/TestOrderMatchesSerialExecution` and `sequencer/TestOrderedRequestWaitsForItsPredecessor`, which used to expect the immediate answer.

**Cost.** Those answers take one commit.
