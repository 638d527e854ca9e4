# Java and TypeScript watches reconnect without end to a node that cannot serve them (open)

Case: `watch_retries_only_node_without_archive`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. The preferred node loses its archive mount, while the other nodes keep theirs. A watch starts or resumes at a position that the nodes have pruned.

**Promise:** TS-4, JAVA-3 and READ-8; "through failures of nodes" in typescript/src/client.ts.

**Observed:** the TypeScript watch got no event and no error in 20 s in 3 of 3 runs, and the Java watch in 2 of 3 (in the other, it reached node 2). In one run node 1 got 4,140 watch requests, and the other nodes none. The Python client, with the same preference, got the event. The control passed.

**Cause:** typescript/src/watch.ts:24 and java/src/main/java/example/hubbard/ledgerkv/Watch.java:61 assume that "if the cause lasts, the next request is refused with it". But a node accepts the watch and sends a progress event before it reads any record (internal/server/ledgerread/watch.go:18). The error event neither penalizes the endpoint nor is examined, and the first progress event resets the backoff. Each client thus reconnects about 100 times a second.

**Elsewhere:** from reading, any error that arises only during the replay, such as a damaged chunk, `overloaded`, or a final error. In an outage of the whole archive, every such watcher spins at that rate.

**Fix hint:** do what client/watch.go does: penalize the endpoint and its address, throw an error that is not retryable, and reset the backoff only after a second event.
