# A relaying node ignores a pin whose request has no certificate

Case `relaying_node_ignores_pin_without_certificate`. It is the remainder of [a bug that a model tester found](bug-relaying_node_ignores_pinned_certificate.md).

**How it showed.** An admin pins a certificate through the API by its hash alone. A relaying node then commits the certificate's writes as the principal that has its common name. By the code, the same follows any pin that a node of an earlier release receives.

**Cause.** The hash does not reveal the common name, so the node cannot supersede that principal's record. The leader checks only that record.

**Fix.** Before each write, or group of a stream, that only a common name authenticates, the node makes a linearizable read. A relaying node copies the principals from its relay instead. If a pin then overrides the name, a single write is authorized again as the pin's principal, and a stream stops. Nothing changes in the ledger or in the messages between nodes.

**Test.** `service/TestWriteByCommonNameChecksForAPin`, and the mutation `principal/write-ignores-pin`.

**Failed attempt.** The first version refused the write if the relay did not supply the principals. With a relay of 0.2.0-dev, 20 of 20 writes got 503, where all had committed before. The node now relays in that case, which leaves [an open bug](bug-earlier_relay_hides_pin.md).

**Cost.** Such a write takes one more round trip, and waits while its node catches up. Tokens and pinned certificates are not affected. These are single runs on a shared machine, with three nodes, a prototype of the fix, and a new TLS connection for each write. Every write committed. Throughput was not measured.

| Follower | Before | After |
|---|---|---|
| 50 ms in each direction of every link, median | 0.23 s | 0.33 s |
| Its link to the leader is cut three times, maximum | 0.20 s | 0.55 s |
| It catches up at 1 MB/s per link after a restart, maximum | 0.17 s | 2.27 s |

**Limits.** A write that a node has checked before the pin commits can still follow the pin in the ledger. A watch that the certificate opened under its common name stays open.

**Rejected.** Requiring the certificate breaks the programs that follow the documentation of 0.2.0-dev. Superseding every principal with a common name takes up to 100,000 transactions. Sending the certificate's hash with each forwarded request would save the round trip, but needs a new cluster version.
