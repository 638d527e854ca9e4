# A node that served backups exceeded its memory budget

Case: `backup_exceeds_memory_budget`. Found by a model tester.

**How it showed.** Three backups under load raised the peak from 621 to 793 MiB, with a budget of 768.

**Cause.** Inferred from the code: each page of a file was a new allocation, which then stayed in the buffer pool. Huge pages and the prefaulter also make pages resident that the runtime counts as released.

**Fix.** Pages come from the pool. Within 32 MiB of the heap's budget, the node stops prefaulting, takes no new huge pages, and lowers the runtime's limit by the uncounted pages. The case now peaks at 636 MiB. The two changes were not measured separately.

**Test.** `host/TestLimitExcludesUncountedPagesOnlyNearTheBudget`, with the mutation `admission/released-pages-are-not-counted`. It covers the computation, and the case covers the effect.

**Cost.** A node near its budget has more page faults and collections. This was not timed.
