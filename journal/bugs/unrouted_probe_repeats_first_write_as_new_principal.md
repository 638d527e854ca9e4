# A first write repeats as a new principal if no node answers the probe

Case `unrouted_probe_repeats_first_write_as_new_principal`. A model developer found it. It is the remainder of [an earlier bug](client_without_credential_repeats_write_as_new_principal.md).

**How it shows.** A proxy adds a token to the requests of a client that has none, and answers `/healthz` itself. The client's first addition commits, its response is lost, and the token passes to another principal. The retry executes again. By the code, the same follows if a node of an earlier release answers the probe, or a proxy removes `Ledger-Authenticates`.

**Cause.** The client names its principal only in calls that start after a response with that header.

**Why it stayed open.** A query for the name before every client's first write was tried for the earlier bug, and failed.

**Failed attempt.** The Python client sent a second probe, `GET /v1/transactions`, if it had no credential and the response to the first named no ledger. That probe got a quarter of the remaining time, and its failure was ignored, since a proxy may close or ignore it.
The case then passed. With a proxy that answers every `GET` itself, the counter was still 2. `test_all_requests_share_one_deadline` also failed, because the probe has its own deadline.
By the code, the probe does not help if an earlier release answers or the proxy removes the header. The change was discarded. It was not built for the Go client, and the conformance tests were not run.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md): a session executes a request once under any principal, and the clients no longer ask for the principal's name. The case passes unchanged.
