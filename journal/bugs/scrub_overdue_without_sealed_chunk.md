# The scrub of an archive without a chunk or a snapshot became overdue

A lead of a model tester, without a script.

**How it showed.** In a Go test, the age of the scrub stayed at four weeks.

**Cause.** No pass starts without an object to read, so none ended.

**Fix.** The age stays at zero until there is one.

**Test.** `archive/TestScrubIsNotOverdueWithoutAChunkOrASnapshot`.

**Cost.** None.
