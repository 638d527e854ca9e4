# Clients kept a connection to a cut-off node

Case `client_keeps_connection_to_cut_off_node`. Found by a model tester.

**How it showed.** Behind HAProxy's TLS passthrough, the Go and Python clients that were connected to a node without a majority got 503 until their timeout, while new clients committed.

**Cause.** The proxy diverts only new connections, and the clients closed a connection only after 401 or 421.

**Fix.** After any retryable error but `overloaded`, in a status or in the first line of a stream, both clients close the connection and start the next dial at another IP address.
They keep a connection to one of several discovered members: a new one would reach the same node, and a cluster without a leader would get a handshake with every retry.

**Test.** `tests/TestConformanceOfAConnectionToACutOffNode` for both clients.

**Cost.** Through a proxy, without discovery or with a single member, each such retry opens a connection.
