# A new client takes a former principal's name from a node that is cut off

Case `new_client_binds_to_former_principal`. A model tester found the lead by reading, and a model developer reproduced it. It is the cost of [an earlier fix](principal_query_blocks_relayed_writes.md).

**How it showed.** A client was created after a readmission. Its first write reached only a node that had missed that change, and timed out. After the outage, its writes got `unauthenticated`, and none executed. A recreated client committed.

**Cause.** Such a node cannot answer `/v1/whoami`, so the client sends `Ledger-Principal: ?`, which the node refuses from its own outdated table. The client keeps that name.

**Attempts.** None in this form. Confirming the name with the leader blocked every write through some relays, which is why the earlier fix removed that. Changing a client's name later [was undone](idle_client_stops_after_readmission.md), because it executed writes twice.

**Left to try.** A node that reaches neither a leader nor a relay could answer that query with 503.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md): a session executes a request once under any principal, and the clients no longer ask for the principal's name. The case passes unchanged.
