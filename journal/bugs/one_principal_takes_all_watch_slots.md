# One principal could take all watch slots

Case: `one_principal_takes_all_watch_slots`. Found by a model tester.

**How it showed.** With 6,250 watches of one principal, the admin's watch got 429.

**Cause.** The hub had one limit for all principals.

**Fix.** A watch holds a lease of `watchers`, [as a stream does](idle_streams_exclude_principals.md).

**Test.** `httpapi/TestPrincipalLosesItsNewestLeaseToAnother`, with the mutation `admission/lease-is-not-preempted`.

**Cost.** At the limit, a watch can end with `overloaded`, and must resume.
