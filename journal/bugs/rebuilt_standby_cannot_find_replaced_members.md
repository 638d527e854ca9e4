# An emptied standby node cannot find a cluster whose first members were replaced

Case: `rebuilt_standby_cannot_find_replaced_members`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. In a cluster without an archive, every member that existed at `standby init` has been replaced, as in a hardware refresh. The standby has followed that. One of its nodes then loses its disk, and restarts empty.

**Promise:** STANDBY-4 (docs/operations/standby.md#creating-a-standby): to rebuild a node, empty its data directory.

**Observed:** the node stays at version 1 with `connection refused` for the first member's address, while its siblings follow the new member. No command updates the endpoints. 4 of 4 runs failed. The control, without the replacement, passed 3 of 3.

**Cause:** the endpoints come from `standby.json` (internal/server/node/standby.go:208). `addMemberEndpoints` (internal/replication/standby/follower.go:324) adds the later members only in memory, from the store that was lost. A member keeps `members.json` beside its configuration for this purpose.

**Elsewhere:** a node that is down during the replacements, and a cluster whose addresses change only in `config.toml`.

**Fix:** The node [saves](../decisions/394-what-a-node-knows-before-it-has-caught-up.md) the endpoints of the newest membership beside its configuration. A node that was down during all the replacements still needs the new `endpoints` in its `standby.json`.

**Test:** the case.

**Cost:** One small file.
