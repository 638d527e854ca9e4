# A new client binds an outdated principal

Case: `fallback_query_binds_outdated_principal`. A model tester found it. It is a regression of the fix for [a duplicate write](client_without_credential_repeats_write_as_new_principal.md).

**How it shows.** A proxy adds a token, which passes to another principal while one node is cut off. Of 24 Python clients that start 8 s later, 7 to 11 get `unauthenticated` for every write,
also after the links recover. Nothing is lost or executed twice. Clients with their own token were not affected.

**Cause.** Such a client starts with the fallback query, which a node answers from its own table of principals, however old. A client [never changes its name](idle_client_stops_after_readmission.md).

**Why it stayed open.** The earlier bug executed a write twice, so its fix stays. No further fix was attempted: two rounds of letting a client change its name caused duplicate writes.
A node could refresh its table before it answers, but a relaying node of an earlier release must then still be able to answer.

**Test.** The case, as an expected failure.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md): a session executes a request once under any principal, and the clients no longer ask for the principal's name. The case passes unchanged.
