# A connection outlived the expiry of its CA

Case: `expired_ca_keeps_connection`. Found by a model tester.

**How it showed.** A write and a watch on open connections worked after the CA had expired.

**Cause.** The chain was verified once, and only the leaf's expiry was kept. Peer connections and clients kept no expiry.

**Fix.** `pki.Chain` reuses a verification only while the trusted CAs are the same and no certificate of the chain has become valid or expired. The node rereads its TLS files once a second, and every request, request body, watch, stream and peer connection depends on its chain. The Go client verifies a connection again when its chain expires. The Python client follows the expiry of the server's certificate and of the CAs in `ca.crt`, but not of an intermediate.

**Test.** `pki/TestChainEndsWithItsAuthority`. No test lets a chain expire under a client or a peer connection. The first version of this one hung, because the waiter spun at the last valid instant of the simulated clock.

**Cost.** A cluster whose certificates expire stops at that moment, and no longer at the next reconnection. A forward jump of a clock past an expiry cuts that node off. Links that began before a renewal reconnect when the former certificate expires.
