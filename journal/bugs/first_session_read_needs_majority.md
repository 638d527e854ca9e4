# The first session read of a Java or TypeScript client needs a majority (open)

Case: `first_session_read_needs_majority`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** the node has no majority, which is the case that session reads are for. A program starts, or restarts, and makes a session read before it has seen any transaction.

**Promise:** "A session read needs no majority" (typescript/src/model.ts, ReadOptions.java); docs/reference/concepts.md:65; CLIENT-4.

**Observed:** with two of three nodes killed, both clients failed with `timeout` after 10 s, in 3 of 3 runs. A new Python client read the value from the same node. The control, with all nodes running, passed. Only a successful call gives a token, so every later session read is sent the same way.

**Cause:** without a last seen ID, typescript/src/client.ts:219 and java/src/main/java/example/hubbard/ledgerkv/Client.java:260 omit `consistency=session`, so the read is linearizable.

**Elsewhere:** `getItems`, `scanItems` and `countKeys` share that code. Neither client can import a token, as Go and Python can.

**Fix hint:** send `min_transaction_id=1.1` while there is no token, as `applyConsistency` in client/read.go does.
