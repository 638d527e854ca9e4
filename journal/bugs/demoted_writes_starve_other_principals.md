# Small writes on large values starve every principal's bulk writes (open)

Case: `demoted_writes_starve_other_principals`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use, under overload. One principal's 1,500 connections repeat a transaction that deletes 20 values of 1 MB, on a condition that fails. Another principal writes 30 KB through another node.

**Promise:** OPS-2: "Principals get equal shares of a contended resource, however many connections they have", docs/internals/admission.md.

**Observed:** 2 of 2 runs failed. The second principal committed 3 writes in 25 s, with a median wait of 9.6 to 9.8 s. Another run also had 504s. With 8 connections it committed 118, in 10 ms each. The entry node showed 16.8 MB of `small_writes` in use, no `bulk_writes` and no waiter. Small handoffs were unaffected.

**Cause:** internal/server/service/admit.go:100 admits such a request as small, so the fair queue of `bulk_writes` never sees it. internal/replication/sequencer/queue.go:129 then demotes it into the leader's bulk queue, which is FIFO (prefetch.go:86) and knows no principal. Its cost omits the 20 MB that it hashes, so `small_writes` admits about 3,000 on each node. This is a surviving sibling of K31, whose fix covers one large job and not many small ones.

**Elsewhere:** a small write that replaces a value above 32 KiB joins the same queue. So does one whose prefix has many deleted keys.

**Fix hint:** serve the leader's bulk queue in turns by principal, or return a demoted request to its entry node's `bulk_writes`.
