# One incomplete request at a standby prolongs a planned switch by 5 s (open)

Case: `incomplete_request_at_standby_prolongs_switch`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use. A client has sent a standby node part of a request, which needs no credential. The operator runs a planned switch.

**Promise:** PERF-6 (docs/performance.md#the-standby): a switch takes at most 5 s from the fence until the successor serves.

**Observed:** on an idle cluster with one node on each side, writes paused for 5.5 s in 3 of 3 runs. The control, which completes the request first, paused for 0.5 s in 3 of 3. At full load, the documented 2.2 s would come on top.

**Cause:** after it has accepted the promotion, the node waits in `drainClients` (internal/server/node/standby.go:139) for the whole `drainTimeout` (internal/server/node/node.go:48). The old cluster is fenced meanwhile. A standby has no write to finish, and its reads already fail.

**Elsewhere:** by reading, a slow download of a scan page has the same effect, as has a new connection without a request (`firstRequestTimeout`, internal/server/clientport/port.go:22), and so does `--accept-loss`. A larger standby needs such a client on enough nodes to deny a majority. `drainClients` logs that it closes the remaining connections, but does not; here the process continues.

**Fix hint:** after a promotion, close all connections once the step's response has been sent, or drain them while the member starts.
