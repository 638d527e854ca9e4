# Removing a CA left its connections open

Case: `removed_ca_keeps_connection`. Found by a model tester.

**How it showed.** An open connection kept committing writes after its CA had left `client-ca.crt`.

**Cause.** The chain was verified once per connection, on both ports.

**Fix.** `pki.Chain` reuses a verification only while the trusted CAs are the same and no certificate of the chain has become valid or expired. The node rereads its TLS files once a second, and every request, request body, watch, stream and peer connection depends on its chain. `client-ca.crt` is reloaded independently of the other files, since a mismatched `node.key` would have kept a removed CA trusted.

**Test.** `httpapi/TestChangeOfClientAuthoritiesAppliesToOpenConnections`, `transport/TestRemovalOfAnAuthorityEndsOpenStreams`.

**Cost.** One goroutine per peer connection, and per watch or stream with a common name. The last step of a CA replacement reconnects the members, which can cause an election.
