# After `standby set-key`, an emptied standby node never receives the promotion

Case: `emptied_standby_node_refuses_rotated_key`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. The succession key was replaced at any time after `standby init`, in a cluster without an archive. One standby node loses its disk, and the standby is promoted. That node starts empty, and the operator repeats `standby promote`.

**Promise:** STANDBY-8 (docs/operations/standby.md#promoting): repeat the command when a node that was down has returned, and it copies the state of the others.

**Observed:** each of 16 repetitions exits with status 0, and prints `Nodes [3] have not received the promotion. Start them, and repeat this command.` The node runs, and stays a standby. The output hides its refusal. The new cluster tolerates no further failure. 4 of 4 runs failed. The control, without `set-key`, passed 3 of 3.

**Cause:** without the record of the new key, `getSuccessionKey` (internal/server/node/standby_backend.go:79) uses the first key, from `standby.json`. The superseded cluster refuses the node's request for its position, so the record never arrives. internal/admin/promotion/promote.go:462 drops the node's error once another node serves.

**Elsewhere:** a node that was down during `set-key` and the promotion. By reading, such a node also still accepts the replaced key.

**Fix:** The node [saves](../decisions/394-what-a-node-knows-before-it-has-caught-up.md) the newest key beside its configuration. The command prints the refusal of a pending node that runs. A node that was down during both `set-key` and the promotion still has only the old key.

**Test:** `successor/TestReplayRevivesNoReplacedKey`.

**Cost:** One small file.
