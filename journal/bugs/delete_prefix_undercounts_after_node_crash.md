# delete-prefix reported fewer keys than it deleted after a node's crash

Case: `delete_prefix_undercounts_after_node_crash`. Found by a model tester on release 0.3.0.

**How it showed.** The command printed 94,500 for 100,000 keys.

**Cause.** The clients added the counts of the responses that they received, and called the sum exact.

**Fix.** Each client reports whether it repeated a request, and the command then prints `at least`. Counting the keys first would be wrong too, since others can delete or put them meanwhile, and would read the prefix twice.

**Test.** `tests/TestConformanceOfTheCountAfterALostResponseToDeleteByPrefix`.

**Cost.** One more method in each client.
