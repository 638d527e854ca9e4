# A rebuild keeps a source that is slower than the ledger's growth (open)

Case: `rebuild_keeps_slow_source`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** several faults, both ordinary. Under 1,500 handoffs/s, a node of three starts with an empty disk. Its link from the other follower carries 100 kB/s. Its link from the leader, the only one that it needs afterwards, is fast.

**Promise:** STORE-12: a lagging or empty node rebuilds itself (docs/internals/recovery.md#rebuild).

**Observed:** 3 of 3 runs failed. After 60 s the node had 6 MB of its first round of about 17 MB, while the leader had advanced from version 25,000 to 114,000. It took no file from the leader. Both controls without the limit were ready after 1 s.

**Cause:** `ListSources` (internal/server/peerset/sources.go:67) orders the peers by role, site and ID. `tryPeers` (internal/replication/catchup/peer.go:77) leaves one only after an error, and a source is an error only below 32 KiB in 5 s (http_client.go:20). Nothing compares its rate with the ledger's growth or with another peer.
Elsewhere, from reading: `SelectLedgerPeer` binds the copy of records to a second site, however slow its link. A slow copy also keeps the rest of its site waiting (internal/replication/sitecopy/coordinator.go, `WaitForTurn`), and its leases retain every delta on all peers.

**Fix hint:** try the next peer when a source has stayed below the ledger's growth for some seconds, and keep the downloads of the first.
