# Pipelined requests without a credential starved commits

Case: `pipelined_requests_without_credential_stall_commits`. Found by a model tester on release 0.3.0.

**How it showed.** 200 connections for each node that pipelined `GET /readyz` raised the median write from 2 ms to over 300 ms, and caused elections.

**Cause.** A connection with buffered input never suspended, and nothing limited the rate of connections without a credential.

**Fix.** [They share one rate](../decisions/411-the-anonymous-share.md). Any other connection yields after 16 reads or refusals. A chain is verified only with intermediates that descend from a trusted CA.

**Test.** `clientport/TestExhaustedAnonymousShareDelaysOnlyAnonymousConnections` with its mutation, and `httpapi/TestRequestsWithoutACredentialShareOneRate`. The case now has a median of 6 ms and no election. No test covers the yield or the selection of intermediates.

**Cost.** During such a flood, a probe on a kept connection waits for its turn: up to 1.6 s with 8,192 connections, and longer if they send bodies.
