# A Go client with a round trip of 700 ms never follows a promotion (open)

Case: `distant_go_client_never_follows_promotion`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. The cluster is lost, and its standby is promoted with `--accept-loss`. The terminal's round trip to the standby is 700 ms, as on a satellite link.

**Promise:** docs/operations/standby.md ("the clients follow by themselves") and CLIENT-1. The clients otherwise support this round trip (journal/bugs/watch_never_starts_on_slow_link.md).

**Observed:** `put --timeout 40s` failed with `timeout`, and named only the dead node, in 3 of 3 runs. A Python client followed over the same link, and a command with the successor's own credentials committed there. The control, at 500 ms, passed. A proxy supplied the delay, with one round trip for the handshake of TCP.

**Cause:** client/succession.go:21 gives `followStatements` 2 s in all. Each lookup opens a new connection without a TLS session, so it needs three round trips. Its failure is not logged. Python applies its 2 s to each wait.

**Elsewhere:** every command, stream, watch and outbox of the Go client uses this lookup. From reading, a lost packet or a slow downlink lowers the threshold. Only a superseded node that still runs avoids it, by `error.statement`.

**Fix hint:** allow at least `AttemptTimeout`, or double the limit after each timeout.
