# After a planned switch, a terminal behind a proxy saves unreachable addresses, and every command fails (open)

Case: `planned_switch_moves_terminal_off_its_proxy`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. A terminal's `endpoints` file names only a proxy, and a firewall discards its traffic to the nodes. After a planned switch to five nodes, it sends one request before the operator has repointed the proxy.

**Promise:** CLIENT-8; docs/operations/proxies.md ("A client whose only endpoint is a proxy stays with it"); standby.md ("the clients follow by themselves").

**Observed:** with the proxy repointed, all three later `put` commands timed out without contacting it, in 3 of 3 runs. The control, without the request in between, passed. In single runs, each command took 6 s with three members, and each new Python process needed 10 s for its first write.

**Cause:** a statement from a superseded node replaces the proxy with the successor's addresses in `discovered.json` (client/succession.go:194, python/ledgerkv/_discovery.py:125). That follows step 4 of docs/internals/clients.md, but nothing has shown them reachable. Configured endpoints return only after every member has failed (client/discovery.go:239). With five silent members that takes 10 s, the whole default timeout, and no process saves the result.

**Elsewhere:** from reading, an idle client's refresh is such a request. A command whose five saved members were all replaced and powered off likewise never reaches its configured name.

**Fix hint:** keep the configured endpoints of a client that never had members, until a successor's address has answered it.
