# A refusal lasted as long as the connection

Case: `added_ca_refused_on_open_connection`. Found by a model tester.

**How it showed.** A client that connected before its CA was installed got 401 on every retry.

**Cause.** The failed verification was kept for the life of the connection.

**Fix.** `pki.Chain` reuses a verification only while the trusted CAs are the same and no certificate of the chain has become valid or expired. The node rereads its TLS files once a second, and every request, request body, watch, stream and peer connection depends on its chain.

**Test.** `httpapi/TestChangeOfClientAuthoritiesAppliesToOpenConnections`.

**Cost.** Each change of the TLS files verifies every open connection once more.
