# A write executed twice after its credential passed to another principal

Case `reassigned_certificate_duplicates_write`. Found by a model tester.

**How it showed.** The response to an addition was lost. While the call retried, the admin pinned its certificate for a new principal, or revoked the principal and reused its common name. The Python call returned the sum 2. A moved token hash did the same in both clients.

**Cause.** Request IDs are scoped to the principal. The [earlier fix](replaced_certificate_duplicates_write.md) assumed that a fixed credential means a fixed principal, so only a Go client that rereads its certificate sent `Ledger-Principal`.

**Fix.** Every client with a token or a certificate gets its principal's name before its first write, and sends it with all of them.

Asking only `/v1/whoami` would have stopped clients with a token [behind a proxy that routes only writes](date_probe_blocks_writes_behind_proxy.md), and on relaying nodes of earlier releases. The fallback is an empty write with `Ledger-Principal: ?`, whose refusal names the principal. That message is now part of the protocol.

**Rejected.** Learning the name from the first write's response fails if that response is the lost one. Writing without a name after a 5xx status would drop the protection during every election.

**Test.** `tests/TestConformanceOfATokenThatIsReassignedDuringAWrite` failed for both clients before the fix. `TestConformanceOfATokenOnARelayingNodeOfAnEarlierRelease` covers status 400. The mutation is `outcomes/token-is-not-bound`.

Two existing tests changed with the protocol. `TestConformanceOfDiscoveryWithARemovedNode` expects exactly 4 requests instead of 3. The mock of `TestConformanceBehindAProxyThatRoutesOnlyWrites` committed an empty body, and now requires the principal's name with a token.

**Cost.** One read per client, and so per writing command. After a change of principal, a program needs a new client. The fallback counts as a 401 on the node, and on an earlier release it precedes every write for which `/v1/whoami` fails.

**Not covered.** [Nodes of earlier releases](earlier_node_repeats_write_of_reassigned_credential.md), a proxy that removes the header, and [a client without a credential](unrouted_probe_repeats_first_write_as_new_principal.md) whose proxy adds one and answers `/healthz` itself.
