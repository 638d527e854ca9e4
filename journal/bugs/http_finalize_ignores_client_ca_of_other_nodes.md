# PUT /v1/cluster-version ignores a CA for clients on the other nodes (open)

Case: `http_finalize_ignores_client_ca_of_other_nodes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. Only node 2 has a CA for clients in `ca.crt`. After the upgrade from 0.2.0, node 1 gets the finalize request.

**Promise:** UPGRADE-3 (finalizing changes nothing while `ca.crt` has an unused CA). journal/bugs/upgrade_keeps_client_ca_on_peer_port.md admits it.

**Observed:** status 200, while node 2 reports the CA in `unused_cas` (3 of 3 runs). The control, which asks node 2, is refused. `upgrade finalize` refused too.

**Cause:** internal/server/service/members.go:76 reads only the receiving node's status.

**Elsewhere:** by the manual, the command also skips a node that it cannot reach.

**Fix hint:** have each member report its unused CAs to the leader with its supported versions.
