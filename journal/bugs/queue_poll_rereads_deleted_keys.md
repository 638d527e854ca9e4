# Each poll of a queue passed all of its deleted keys

Case: `queue_poll_rereads_deleted_keys`. Found by a model tester.

**Cause.** A node remembered only the empty range before a scan's first key, so one old job kept it from skipping the 1,500,000 deleted ones after it.

**Fix.** A scan records and skips [empty ranges anywhere](../decisions/200-scans-over-deleted-rows.md). In one run on a shared machine, a poll then took 2.0 ms, and 0.6 ms on the new queue.

**Test.** The case, and `store/TestScansPassDeletedRowsOnce`.
