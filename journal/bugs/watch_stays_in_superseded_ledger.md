# A watch stays in the old ledger after its client has followed the successor (open)

Case: `watch_stays_in_superseded_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** several faults. The link between a cluster and its standby is cut, while terminals reach both. The standby is promoted with `--accept-loss`, and the old cluster keeps serving. One call of a terminal waits for over 2 s, so its client follows the succession.

**Promise:** docs/operations/standby.md#clients: a client "then sends its calls, streams, watches and outboxes there, and never returns to the old ledger". CLIENT-7 and READ-8.

**Observed:** after the succession callback, the Go and Python watches delivered a later write of the old ledger, which is lost. Neither delivered the new ledger's write, or reported an error, within 15 s, in 3 of 3 runs. The same clients' writes committed in the new ledger. In the control the link returns, and both watches end with an error.

**Cause:** the ledger is checked only when the connection opens (client/watch_connection.go:144, python/ledgerkv/_watch.py:100). The event loops (client/watch.go:186, _watch.py:150) never compare it with the client's current ledger, and progress events keep the connection alive. Calls have that check in `checkSuccession`.

**Elsewhere:** from reading, a lagging consumer also receives its buffered events of the lost tail after the client knows `LastKeptID`, and its cursor then becomes invalid. Java and TypeScript were not checked.

**Fix hint:** before yielding each event, compare the connection's ledger with the client's, and reconnect if they differ.
