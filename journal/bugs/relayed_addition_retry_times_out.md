# The retry of an addition got 504 on a relaying node

Case: `relayed_addition_retry_times_out`. Found by a model tester.

**How it showed.** The first attempt returned its sums. Each retry on that node got 504 for as long as its link to the leader was cut.

**Cause.** The request table holds no sums, so a retry takes them from the committed record. A relaying node receives no records.

**Fix.** It reads the record from its relay, and compares it with the request as it would its own.

**Test.** The case.

**Cost.** The new peer route `/record/v1`. Through a relay of an earlier build the retry still gets 504.
