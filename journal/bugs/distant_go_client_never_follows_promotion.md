# A Go client with a round trip of 700 ms never follows a promotion

Case: `distant_go_client_never_follows_promotion`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. The cluster is lost, and its standby is promoted with `--accept-loss`. The terminal's round trip to the standby is 700 ms, as on a satellite link.

**Promise:** docs/operations/standby.md ("the clients follow by themselves") and CLIENT-1. The clients otherwise support this round trip (journal/bugs/watch_never_starts_on_slow_link.md).

**Observed:** `put --timeout 40s` failed with `timeout`, and named only the dead node, in 3 of 3 runs. A Python client followed over the same link, and a command with the successor's own credentials committed there. The control, at 500 ms, passed. A proxy supplied the delay, with one round trip for the handshake of TCP.

**Cause:** The request for a statement had 2 s in all, and needs three round trips.

**Fix:** In Go, the 2 s apply to each step, as in Python. Java and TypeScript had the same limit, and give a request in the background 8 s. A longer fixed limit in Go was rejected, because one silent standby node would delay the requests to the others.

**Test:** The case.

**Cost and limits:** The Java and TypeScript changes were not run on a distant link.
