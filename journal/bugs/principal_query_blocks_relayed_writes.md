# A new client could not write through a relaying node

Case: `principal_query_blocks_relayed_writes`. Found by a model tester. It was a regression of [the binding of principals](reassigned_certificate_duplicates_write.md).

**How it showed.** Every write timed out if the relay ran 0.2.0-dev, or if a proxy routed only writes.

**Cause.** The client then learns its name from the refusal of `Ledger-Principal: ?`. The node confirmed that refusal with a linearizable read, which it cannot make without a link to the leader.

**Fix.** No principal can have that name, so the node refuses it from its own table.

**Test.** `service/TestRelayingNodeNamesThePrincipalOfAWrite`.

**Cost.** A lagging node can give an outdated name, with which the client's writes are refused until it is recreated.
