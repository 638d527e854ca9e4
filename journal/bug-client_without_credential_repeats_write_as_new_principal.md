# A client without a credential repeats a write as a new principal

Case `client_without_credential_repeats_write_as_new_principal`, which is open. Found by a model tester.

**How it shows.** A proxy adds a token to the requests of a client that has none. An addition commits, its response is lost, and the token passes to another principal. The client's retry executes again, and the call succeeds. A client that has any token or certificate itself is not affected.

**Cause.** Only a client with a credential [names its principal](bug-reassigned_certificate_duplicates_write.md). Any other assumes an insecure cluster.

**Failed attempt.** Both clients asked for the name regardless of a credential. The case passed, but 23 tests of `client` and 3 conformance tests failed, and the run did not establish which of them only lack the query in their mocks. The first write to every insecure cluster would also depend on a query that it does not need.

**Left to try.** A node could state in its response to the first probe that it authenticates. Only then would a client without a credential ask for its name. A client that is configured with the ledger's ID may send no probe, so it would need one.
