# The retry of a history repeated its search

Case: `history_before_search_restarts`. Found by a model tester.

**How it showed.** All 150 attempts of a history with `before` got 504, while `as_of` for the same ID succeeded in attempt 23.

**Cause.** Only reads with `as_of` kept the version that their search had reached.

**Fix.** Histories use the same search and the same cache of progress.

**Test.** `history/TestRetriedHistoryContinuesItsSearch`.

**Cost.** None.
