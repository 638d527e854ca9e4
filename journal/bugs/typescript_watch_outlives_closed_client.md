# closeClient does not end a TypeScript watch after a member was removed

Case: `typescript_watch_outlives_closed_client`. Found by a model tester on release 0.3.0.

**Class:** other broken promise

**Trigger:** plain use. The client learns of a removed node while it has a watch. That includes the first watch of a new client without `discovered.json`, in any cluster that has ever removed a node. The program then calls `closeClient`.

**Promise:** typescript/src/client.ts: `closeClient` "ends every running call with the code `canceled`".

**Observed:** the watch continued, and the process still ran 15 s later, in 2 of 2 runs. The control, without a removal, ended with `canceled` and exited.

**Cause:** A removal replaced the agent that owned the watch's socket, and `closeClient` destroyed only the new one.

**Fix:** A watch closes its stream on the client's closing signal.

**Test:** The case.

**Cost and limits:** None.
