# A catch-up that waited for compactions ignored its context (K34)

A model reported this as a lead, without a script.

**Cause.** Only a replica could abort that wait.

**Fix.** A catch-up gives the store its cancellation, which the wait checks.

**Test.** `store/TestFlushWaitsForBlockedCompactionsUntilItIsAborted`.
