# An idle client stops after its terminal is readmitted under another name

Case `idle_client_stops_after_readmission`. Found by a model tester. It is a regression of [the binding of principals](reassigned_certificate_duplicates_write.md) (5521bfd3), whose duplicate write was worse.

**How it showed.** After a readmission or `principal add --pin-cert`, a client with no call in progress gets `unauthenticated` for its writes until it is recreated. An open outbox records its next batch under the former principal, and stops with `principal_changed`. The clients of 0.2.0-dev continue.

**Cause.** A client keeps its first principal's name in `Ledger-Principal`, even for request IDs that it has never sent.

## The attempt that was undone

In cbfda686, both clients kept the former name only for request IDs that may have been submitted, and sent all others under the new one. Three commits then patched it. Model testers found these bugs in it:

| Bug | Patch |
|---|---|
| [A proxy's retry executed a write twice](proxy_retry_executes_write_as_new_principal.md) | 8968c00f: the node looked the IDs up under the former principal |
| [An outbox conflicted with its own claim](readmission_reports_uncopied_outbox_as_copied.md) | 8968c00f |
| [Hash collisions of client IDs refused writes](many_client_ids_stop_writes_after_readmission.md) | e3406d95, [in part](overflow_of_client_ids_stops_writes_after_readmission.md) |
| [A paused node blocked the first write](paused_node_blocks_write_after_readmission.md) | f67ec5ca |
| [The lookup disclosed an imported value](principal_mismatch_reveals_imported_value.md) | None |
| [A retry between revocation and readmission executed a write twice](proxy_retry_during_revocation_unbinds_request_id.md) | None |
| [A paused node committed a delivery after the lookup](paused_node_repeats_write_of_pinned_proxy.md) | None |
| The lookup needed the archive, whose outage stopped an idle outbox | None |

The attempt relied on `not_submitted`, which describes one delivery. A proxy can make others, and no answer of a node covers those that are still in flight. A stopped client is the lesser bug, so all four commits were undone, apart from [the queries of the name](closed_principal_query_blocks_writes.md) and these parts:

- Reads send no name, so they continue.
- An outbox sends the name in its batch record, so it continues after that batch is abandoned.
- Python reports `unknown` while a hedged attempt is still connecting.

A refusal of the name now always has the outcome `unknown`. `tests/TestConformanceOfATokenThatIsReassignedBetweenWrites` requires that. An earlier design, which changed the name while writes were active, was never finished.

**Left to try.** A client could give the new name only to request IDs that it generates after the refusal, under a new client ID, and never send a refused call again. That needs no outcome, but the first write after the change would still fail, and so would the case.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md): a session executes a request once under any principal, and the clients no longer ask for the principal's name. The case passes unchanged.
