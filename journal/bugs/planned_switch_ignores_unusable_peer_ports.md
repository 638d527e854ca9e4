# A planned switch ends a healthy cluster although the standby cannot form one

Case: `planned_switch_ignores_unusable_peer_ports`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. The peer addresses of a three-node standby are unreachable, as behind a firewall. Then `standby status` and a planned `standby promote`.

**Promise:** STANDBY-5 and PERF-6 (docs/operations/standby.md#promoting): a switch is refused unless the standby can take over, and takes seconds. No document admits it.

**Observed:** `standby status` exits 0. The switch supersedes the old cluster, and had not ended after 45 s. Writes get 421 from the old cluster and 503 from the new one. `standby cancel` is refused because the promotion is decided (3 of 3 runs). The control passes in 2 s.

**Cause:** a standby node opens only its client port (internal/server/node/standby.go:102), so nothing uses the peer addresses or peer TLS before the decision (internal/admin/promotion/promote.go:126).

**Elsewhere:** not run: a peer port in use, or a wrong peer address. A promotion with `--accept-loss` would find the fault only in the disaster.

**Fix:** Standby nodes listen on their peer ports, and probe each other with their peer certificates and routes. `standby status` fails for a running node that is not reached. A planned switch needs a node with links in both directions to a majority, before the fence and again before it is final. `--accept-loss` only warns, since nothing serves that it could end.

**Test:** `tests/TestSwitchNeedsThePeerPorts`.

**Cost:** One connection per pair of nodes every 5 s.
