# A follower's slow disk delays each refused write by 2 s

Case: `refusal_waits_for_slow_follower_disk`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. One follower's syncs are slow while the cluster takes writes. A client sends it a write whose condition fails.

**Promise:** docs/internals/failure-detection.md, "A follower's disk is slow: Its writes are not affected". docs/reference/api.md allows 2 s for the list of failures, so the two disagree.

**Observed:** 2 of 2 runs failed. Committed writes through that follower took 5 ms, and refusals 2.01 s. The control took 2 ms for both. With the follower's disk limited to 2 MiB/s under 5,000 handoffs a second, all its refusals took 2 s and listed no failure, until the limit was lifted.

**Cause:** internal/server/ledgerread/at_version.go:34 (`waitForVersion`) waits for the local replica to apply the refusal's version, however far behind it is. The answer is already final, but is withheld until the deadline of internal/server/service/refusals.go:66.

**Elsewhere:** by code reading, a follower that is catching up after a restart. A stream or an outbox pays 2 s for each group with a refused line.

**Fix:** A node waits at most 0.5 s for the version, and not at all while it is over 100 ms behind. [Entry 376](../decisions/376-the-cost-of-a-refusal.md) has the options, the figures and the cost.

**Test:** The case, and `ledgerread/TestOnlyALaggingNodeHasAnOverdueVersion`.
