# closeClient does not end a TypeScript watch after a member was removed (open)

Case: `typescript_watch_outlives_closed_client`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. The client learns of a removed node while it has a watch. That includes the first watch of a new client without `discovered.json`, in any cluster that has ever removed a node. The program then calls `closeClient`.

**Promise:** typescript/src/client.ts: `closeClient` "ends every running call with the code `canceled`".

**Observed:** the watch continued, and the process still ran 15 s later, in 2 of 2 runs. The control, without a removal, ended with `canceled` and exited.

**Cause:** `retireConnections` (typescript/src/endpoint.ts:80) replaces the agent that owns the watch's socket, and `closeConnections` (line 86) destroys only the new one. typescript/src/watch.ts:21 does not listen to the closing signal.

**Elsewhere:** the known issue about `Client.close` of the Java client is similar.

**Fix hint:** let `watchLedger` destroy its stream on the transport's closing signal too.
