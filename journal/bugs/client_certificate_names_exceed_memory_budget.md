# Idle connections without a credential held 2.3 MiB each

Case: `client_certificate_names_exceed_memory_budget`. Found by a model tester on release 0.3.0.

**How it showed.** 600 connections whose certificate had 14,000 empty URIs took a node from 37 to 1,404 MiB.

**Cause.** Only the encoded size of a handshake was bounded, and TLS retains the parsed chain.

**Fix.** A parsed chain may take 32 KiB, a ClientHello may name 32 protocols, and [a large handshake counts as several connections](../decisions/411-the-anonymous-share.md).

**Test.** `pki/TestClientPortBoundsTheParsedSizeOfAChain` and `TestLargeHandshakesCountAsSeveralConnections`, with a mutation each. The case now peaks at 189 MiB.

**Cost.** A client certificate with more than about 200 URIs or 1,800 host names is refused. The refused chain is still parsed once.
