# One 503 stopped the writes of a client with a token on an insecure cluster

Case: `empty_principal_name_stops_writes`. Found by a model tester. It was a regression of [the binding of principals](reassigned_certificate_duplicates_write.md).

**How it showed.** Each write got `unauthenticated`, also after the outage.

**Cause.** After the 503, the client took its name from a refusal. An insecure node's principal has the empty name, which the pattern did not match.

**Fix.** Both clients accept the empty name.

**Test.** The case, which CI requires.

**Related.** A proxy which replaced the body of a 401 kept a Python client on the fallback query, until [a later fix](closed_principal_query_blocks_writes.md).
