# A client without a credential repeats a write as a new principal

Case `client_without_credential_repeats_write_as_new_principal`. Found by a model tester.

**How it showed.** A proxy adds a token to the requests of a client that has none. An addition commits, its response is lost, and the token passes to another principal. The client's retry executes again, and the call succeeds. A client that has any token or certificate itself is not affected.

**Cause.** Only a client with a credential [named its principal](reassigned_certificate_duplicates_write.md). Any other assumed an insecure cluster.

**Failed attempt.** Both clients asked for the name regardless of a credential. The case passed, but 23 tests of `client` and 3 conformance tests failed, and the run did not establish which of them only lack the query in their mocks. The first write to every insecure cluster would also depend on a query that it does not need.

**Fix.** A node that authenticates adds `Ledger-Authenticates: true` to its response to each request with `Ledger-Id`. After such a response, a client without a credential binds its principal as any other does. It starts with the fallback query, because a proxy may add another credential, or none, to a read. An outbox is unchanged, since its claims already refuse the retry.

**Test.** `tests/TestConformanceOfAReassignedTokenThatAProxyAdds` failed for both clients without the fix, as did `TestClientWithLedgerIDAndRequestNumbersNamesThePrincipalOfAProxy`. The mutation is `outcomes/token-of-proxy-is-not-bound`.

**Cost.** Such responses are 28 bytes longer. A client without a credential sends one probe even if it knows the ledger's ID and numbers its own requests. Behind a proxy that adds a credential, its query counts as a 401 on the node, and it has the limits of any client with a credential: all its proxies must use one principal, and must [not hide the name](closed_principal_query_blocks_writes.md).

**Not covered.** [A first write that precedes every response of a current node](unrouted_probe_repeats_first_write_as_new_principal.md).
