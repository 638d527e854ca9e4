# The retry of a committed addition was reported as not submitted

Case: `retry_of_addition_conflicts_after_two_restores`. Found by a model tester.

**How it showed.** After a restore, and another from a backup without history, the identical request got `request_conflict`.

**Cause.** A restore rebuilds the fingerprint from the record, where an addition is a put. The node corrects the verdict from that record, and returned it uncorrected if the record was missing.

**Fix.** The answer is `request_expired`, whose outcome is `unknown`, and its message names the transaction. Status 200 would be wrong for another request under the same ID.

**Test.** `tests/TestRetryOfAnAdditionWithoutItsRecordHasAnUnknownOutcome`, and the mutation `restore-source/addition-retry-conflicts`.

**Cost.** The client must read the key to learn the outcome.
