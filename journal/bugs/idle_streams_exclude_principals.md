# One principal's idle streams blocked all others

Case: `idle_streams_exclude_principals`. Found by a model tester.

**How it showed.** With 32 idle streams of 32, another principal's streams got 429.

**Cause.** The pool was fair only among waiters, and reclaimed nothing.

**Fix.** A stream holds an `admission.Lease`, which a principal with at least two fewer can preempt. A fixed limit per principal was rejected, because all terminals may share one.

**Test.** `httpapi/TestPrincipalLosesItsNewestLeaseToAnother`, with the mutation `admission/lease-is-not-preempted`.

**Cost.** A preempted stream that has not ended within 1 s loses its connection, and its lines in flight have unknown outcomes.
