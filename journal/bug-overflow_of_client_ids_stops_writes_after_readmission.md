# A client with more than 65,536 client IDs refuses new writes after a readmission

Case `overflow_of_client_ids_stops_writes_after_readmission`. Open. It is the remainder of [a bug that a model tester found](bug-many_client_ids_stop_writes_after_readmission.md).

**How it shows.** After a change of principal, some new requests get `unauthenticated` with the outcome `unknown`. None executes twice. A program with one client ID per request or per stream is the likeliest to be affected.

**Cause.** To bound its memory, a client identifies every client ID after the first 65,536 by a 16-bit hash. A collision binds a new request to the former principal.

**Why it is open.** Forgetting an ID would execute its repetition twice, and keeping all of them needs unbounded memory. A node can [look an ID up](bug-proxy_retry_executes_write_as_new_principal.md) only for a former holder of the same credential. The client would have to learn whether that lookup took place, and ask once for each former principal. That was not attempted.
