# A write of 150 kB fails in Java and TypeScript while a minority is paused

Case: `two_paused_nodes_block_large_writes`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** several faults, or one lost site: two followers of five are paused, and are the client's first two endpoints. Default options.

**Promise:** CLIENT-1, TS-2 and JAVA-2; docs/reference/typescript.md ("a paused node costs tens of milliseconds").

**Observed:** the first put of both clients failed with `timeout` after 10 s, in 3 of 3 runs. The second or third usually committed. In an earlier run, five TypeScript puts in a row failed. The command `put` committed the same value. The control, with 100 bytes, passed. With only one node paused, a Java write took 1.4 s for 20 kB, and 5 s for 100 kB.

**Cause:** The hedge delay was 1 s per 20 kB on any link, and 20 times that without budget.

**Fix:** In Java and TypeScript, the delay exceeds a third of the attempt timeout only if a measurement justifies it ([425](../decisions/425-progress-of-attempts.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** On a slow uplink, the copies of a client's first large write share the link, so that call can time out. The next one sends a single copy.
