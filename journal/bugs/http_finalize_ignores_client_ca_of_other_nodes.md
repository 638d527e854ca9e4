# PUT /v1/cluster-version ignored a CA for clients on the other nodes

Case: `http_finalize_ignores_client_ca_of_other_nodes`. Found by a model tester on release 0.3.0.

**How it showed.** Node 1 finalized an upgrade while node 2 reported the CA in `unused_cas`.

**Cause.** Only the command asked every node.

**Fix.** The node that receives the request asks each member on the peer port.

**Test.** The case.

**Cost.** One request to each member, of at most 2 s.

**What remains.** A member of 0.3.0 has no such route, and one that does not answer is skipped. [The peer port](../decisions/410-proof-of-the-member-key.md) no longer depends on this check.
