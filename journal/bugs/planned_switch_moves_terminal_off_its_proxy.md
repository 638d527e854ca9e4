# After a planned switch, a terminal behind a proxy saves unreachable addresses, and every command fails

Case: `planned_switch_moves_terminal_off_its_proxy`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use. A terminal's `endpoints` file names only a proxy, and a firewall discards its traffic to the nodes. After a planned switch to five nodes, it sends one request before the operator has repointed the proxy.

**Promise:** CLIENT-8; docs/operations/proxies.md ("A client whose only endpoint is a proxy stays with it"); standby.md ("the clients follow by themselves").

**Observed:** with the proxy repointed, all three later `put` commands timed out without contacting it, in 3 of 3 runs. The control, without the request in between, passed. In single runs, each command took 6 s with three members, and each new Python process needed 10 s for its first write.

**Cause:** A statement that came through the proxy replaced it with the successor's addresses, although nothing had shown them reachable.

**Fix:** In all four clients, a client without members keeps its endpoints, and saves the addresses as candidates ([427](../decisions/427-candidates-of-a-successor.md)).

**Test:** `TestConformanceOfASwitchBehindAProxy` and the case.

**Cost and limits:** `discovered.json` has a new optional field. A command whose five saved members were all replaced and are silent still reaches its configured name only after they have all failed.
