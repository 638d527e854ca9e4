# A write of 150 kB fails in Java and TypeScript while a minority is paused (open)

Case: `two_paused_nodes_block_large_writes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** several faults, or one lost site: two followers of five are paused, and are the client's first two endpoints. Default options.

**Promise:** CLIENT-1, TS-2 and JAVA-2; docs/reference/typescript.md ("a paused node costs tens of milliseconds").

**Observed:** the first put of both clients failed with `timeout` after 10 s, in 3 of 3 runs. The second or third usually committed. In an earlier run, five TypeScript puts in a row failed. The command `put` committed the same value. The control, with 100 bytes, passed. With only one node paused, a Java write took 1.4 s for 20 kB, and 5 s for 100 kB.

**Cause:** the hedge delay is at least 1 s per 20 kB, without an upper bound and on any link (typescript/src/hedging.ts:19, java/src/main/java/example/hubbard/ledgerkv/HedgingPolicy.java:27). From 100 kB, each paused node costs the whole attempt timeout, and two use up the call's timeout. The first node's penalty of 5 s ends just as the next call starts.

**Elsewhere:** from reading, the delay is 20 times longer once the hedge budget is spent, so 5 kB then suffice. Java outbox batches use the same delay.

**Fix hint:** apply the size term only after the link has proved slow, as the Go client does. Or hedge at once if a handshake or a small probe gets no answer.
