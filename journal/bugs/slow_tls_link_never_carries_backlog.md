# A slow TLS link never carries a large entry

**Fixed** by the [peer session and its measured limits](../decisions/205-peer-session.md). The text below describes the build that had the bug.

Open. Case: `slow_tls_link_never_carries_backlog`. Found by a model tester. 0.2.0-dev has it too.

**How it showed.** A follower missed one write of 40 kB, and returned behind a link of 8 kB/s for each connection. It was not ready after 60 s. It needed 5.6 s without TLS, and 3.1 s with TLS at 20 kB/s.
With the third node stopped, no write committed for 60 s.

**Cause.** By reading, and from the proxy's byte counts: the receiver acknowledges no byte of a TLS record before all 16 KiB have arrived, which takes 2 s. `resolveStall` in `transport/link.go` then replaces the stream, and the entry starts again.

**No fix was tried.** Smaller TLS records would change the cost of all replication, and acknowledgements of partial records would change the stall detector. No time remained to test either before the release.
