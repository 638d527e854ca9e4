# A superseded cluster keeps answering `whoami`, so commands act on outdated rights

Case: `superseded_cluster_answers_whoami`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. The old nodes still run after a planned switch. In the successor, an admin revokes one principal and grants another a prefix. Both terminals have discovered the standby, and have sent nothing since the switch.

**Promise:** STANDBY-10, STANDBY-12 (docs/operations/standby.md#the-old-cluster: 421 for good) and ACCESS-6 (no linearizable read succeeds after a revocation; docs/operations/security.md:85 makes `whoami` one).

**Observed:** 6 s after the revocation, `principal whoami` exited 0, and listed the revoked principal's token and rights. Three runs of `import` under the new prefix each ended with `permission_denied`, until a `put` made the terminal follow. 4 of 4 runs failed. The control, with the old nodes stopped, passed 2 of 2. No key was disclosed or written.

**Cause:** internal/server/httpapi/routes.go:78 gives `/v1/whoami` the operation of `/v1/status`, and internal/server/service/succession.go:38 exempts that scope from the fence and from 421. client/import.go:69 checks its rows against this answer.

**Elsewhere:** by reading, all four clients use `whoami` as their idle probe (docs/internals/clients.md:59), so an idle client does not follow while the old nodes run. Its `read_at` is after the last kept ID, and an import counts its rows by that. A credential from the successor gets 401 instead of 421.

**Fix:** `whoami` has an operation of its own, which needs no right but is subject to the fence and to 421.

**Test:** `tests/TestToolsFollowASwitch`.

**Cost:** `whoami` gets 503 during a fence.
