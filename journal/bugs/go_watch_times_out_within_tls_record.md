# On a slow link, a Go watch never receives a backlog (open)

Case: `go_watch_times_out_within_tls_record`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. TLS, and a downlink below about 5.4 kB/s, here 4 kB/s without a pause. The watch has 200 small transactions to catch up on.

**Promise:** CLIENT-7 and READ-10 (a slow watcher loses nothing). docs/internals/clients.md resumes a watch only "on an error or after 3 s of silence", and section 3 provides for such links: "even within one TLS record".

**Observed:** `ledgerkv watch` printed no event in 60 s and opened 16 connections, in 3 of 3 runs. A Python watch over an equal link delivered all 200. The control, at 12 kB/s, passed in 5 s. One event of 100 kB had the same effect, in 3 of 3 runs.

**Cause:** client/watch_connection.go:139 puts `silenceLimitedReader` (client/watch.go:220) above TLS, so the 3 s apply to a whole record. Nodes send records of 16 KiB from the first byte (internal/network/pki/tls.go:19). Each reconnection asks for the same backlog, and no option changes the limit.

**Elsewhere:** calls got the fix for this (`monitoredSocket`), and watches did not. From reading, a live watch is stuck for good after one burst of 16 KiB, and several watches that share a faster link have the same limit each. Java and TypeScript were not checked.

**Fix hint:** renew the deadline below TLS, at each read of the plain socket.
