# 401. A repeated import finds its rows in the ledger

A repeated import whose rows all committed must exit with status 0, and must know that. The request table keeps 1,024 outcomes, and one after a day. The principal may have no right to read.

| Option | Verdict |
|---|---|
| Count every expired row as unknown | Rejected. Every large import would end with status 3 after an interruption |
| Assume a commit unless the ledger has a rule or the principal has only `create` | Rejected. Both can have changed since, and a ledger with a rule would always give status 3 |
| Count refusals per client in the request table | Rejected. It needs cluster version 4, and knows nothing of earlier imports |
| The client commits a marker after each batch without a refusal | Rejected. It adds records, knows nothing of imports by 0.3.0, and loses the last batch after a day |
| The client reads each key's history | Rejected. It needs `read`, and a request per row |
| A node looks up each expired line of a stream | Rejected. The values would still travel and be charged, so a slow link and a rate limit would still stop every run |
| `POST /v1/imports/search` | Chosen. It takes numbers and first keys, and returns transaction IDs |

The records of an import are in the order of their numbers, and mostly adjacent. The node reads on from the last one found, for up to 1,024 versions, and otherwise walks the next key's history back to that version.
The history alone would be quadratic for a file whose rows write one key.

The client asks for its highest executed number, searches for the rows up to it, and sends the others. It searches again for any row that gets `request_expired`, which covers a failed first question and cluster version 2.
Rows with conditions are found too, so they are no longer unknown.

On one node of a heavily loaded machine, the repeat of 500,000 rows took 2.8 and 3.3 s, against 3.2 and 3.9 s with release 0.3.0.

## Limits

- A row whose record a restore lacked counts as unknown. So do the remaining expired rows after three failed searches, such as on nodes of 0.3.0 or with the archive down.
- The first row needs a walk through its key's whole later history. If that exceeds the timeout of an attempt, the search fails.
- Each row that did not commit costs a walk of its own. The repeat of 20,000 refused rows took 11.5 s, and their first run 2.7 s.
- A row that was not found counts as unknown, not as refused, because a missing record looks the same. Its line is printed.
