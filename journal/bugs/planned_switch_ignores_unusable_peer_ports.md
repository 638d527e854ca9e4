# A planned switch ends a healthy cluster although the standby cannot form one (open)

Case: `planned_switch_ignores_unusable_peer_ports`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. The peer addresses of a three-node standby are unreachable, as behind a firewall. Then `standby status` and a planned `standby promote`.

**Promise:** STANDBY-5 and PERF-6 (docs/operations/standby.md#promoting): a switch is refused unless the standby can take over, and takes seconds. No document admits it.

**Observed:** `standby status` exits 0. The switch supersedes the old cluster, and had not ended after 45 s. Writes get 421 from the old cluster and 503 from the new one. `standby cancel` is refused because the promotion is decided (3 of 3 runs). The control passes in 2 s.

**Cause:** a standby node opens only its client port (internal/server/node/standby.go:102), so nothing uses the peer addresses or peer TLS before the decision (internal/admin/promotion/promote.go:126).

**Elsewhere:** not run: a peer port in use, or a wrong peer address. A promotion with `--accept-loss` would find the fault only in the disaster.

**Fix hint:** let standby nodes listen on their peer ports and probe each other. Report that in `standby status`, and require a connected majority before the fence.
