# A proxy that did not route /healthz blocked every write

Case `date_probe_blocks_writes_behind_proxy`. Found by a model tester. It was a regression of the [fix for a clock that is behind](client_clock_behind_expires_new_writes.md).

**How it showed.** Behind an HAProxy that routes only `/v1/`, a write timed out without being sent.

**Cause.** The probe for the cluster's date repeated `GET /healthz` after each 503. So did the probe for the ledger ID, and the standby probe penalized such an endpoint.

**Fix.** A probe that gets a 5xx status switches its endpoint between `/healthz` and `GET /v1/transactions`. A node answers the latter with 405, its ledger ID and its date, without a credential.

**Rejected.** Writing with the local date after a 503 would expire the writes of a slow clock whenever the proxy briefly has no node. `/v1/whoami` need not be routed with the writes.

**Test.** `tests/TestConformanceBehindAProxyThatRoutesOnlyWrites`, for both clients, with and without a known ledger ID.

**Cost.** Behind such a proxy, a first write takes one more round trip, and the nodes count a 405. A proxy that answers every `GET` with a 5xx status, or never answers `/healthz`, still blocks a first write.
