# Java and TypeScript watches reconnect without end to a node that cannot serve them

Case: `watch_retries_only_node_without_archive`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. The preferred node loses its archive mount, while the other nodes keep theirs. A watch starts or resumes at a position that the nodes have pruned.

**Promise:** TS-4, JAVA-3 and READ-8; "through failures of nodes" in typescript/src/client.ts.

**Observed:** the TypeScript watch got no event and no error in 20 s in 3 of 3 runs, and the Java watch in 2 of 3 (in the other, it reached node 2). In one run node 1 got 4,140 watch requests, and the other nodes none. The Python client, with the same preference, got the event. The control passed.

**Cause:** The Java and TypeScript watches ignored the content of an error event, did not penalize its endpoint, and reset their backoff at the progress event that starts each connection.

**Fix:** They classify the event like a response, move on, and reset the backoff at the second event ([426](../decisions/426-actions-after-failures.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** None.
