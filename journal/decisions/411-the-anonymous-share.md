# 411. One share for callers without a credential

**Problem.** Such callers were bounded in connections and encoded bytes, but not in [requests](../bugs/pipelined_requests_without_credential_stall_commits.md), [parsed bytes](../bugs/client_certificate_names_exceed_memory_budget.md) or [reserved memory](../bugs/unauthenticated_bodies_exhaust_request_memory.md).

| Option | Verdict |
|---|---|
| Only yield after each response | The flood still takes every idle processor. Not measured alone |
| Answer 429 above a rate | A refusal costs as much as `/readyz`, and a load balancer would take the node out |
| Wait before the response | A flood would delay every probe |
| Wait after the response, in one queue, at 5,000 requests a second | Chosen. The median write in the case fell from over 300 ms to 6 ms |

The rate lets 4,000 terminals probe one node each second. One waiter at a time holds a reservation, so closed connections leave no debt. An insecure cluster has no such share, since everybody is a principal there.

The parsed size of a chain is summed by reflection over all lists of the certificate, so no field is forgotten. A handshake of 8 KiB or more counts once for each 2 KiB, since the tester measured about 185 KB for a connection with a certificate of 29 KB.

[Decision 441](441-a-reserved-rate-for-each-connection.md) replaces the wait after the response.

**What remains.** A flood of new connections is bounded only by the four handshake slots.
