# A listing failed after 15 s although its pages arrived

A lead of a model tester, without a script.

**How it showed.** In a Go test, 100 empty pages of a second each ended with "no progress".

**Cause.** Only transferred object bytes restarted the stall timeout.

**Fix.** Each page, and each name of a directory, restarts it, up to 10,000 times in one call.

**Test.** `objectstore/TestEmptyPagesOfAListingAreProgress`.

**Cost.** A server with endless pages holds a call for longer.
