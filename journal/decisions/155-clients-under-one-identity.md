# The clients under one request identity

**Problem.** A request ID was scoped by principal and by ledger tag, and both clients compensated: two alternating queries for the principal's name, a retry under a new tag,
32 client IDs per outbox, four headers that asked for claims and searches, and inode numbers to detect copied directories. Sixteen open cases came from that.
The clients also told `refused` from `not_submitted` with three regular expressions over the server's English. [Journal 150](150-one-request-identity.md) has the server's side.

**Decision.** Every generated ID is a session. An outbox stores one session per opening with each entry, and sends `after` and `first_ledger`. Streams and imports send `after` too.

| Question | Options | Choice |
|---|---|---|
| A node of 0.2.0 | Fall back to a tagged, chosen ID below cluster version 3. Or skip such nodes | Skip them. The fallback must be decided before the first attempt, so it needs the cluster version from a probe that proxies can answer, and it keeps the repeat under another principal. The cost is that a new client cannot write to a cluster without any upgraded node, except under a chosen ID |
| The secret in `Result.RequestID` | Include it, or only in errors | Only in errors and submissions. With it, a result would silently stop being equal to its entry in history. A `Client` adds the secret to its own public IDs, and any other gets a 403. Python excludes the field from comparisons instead |
| The principal of a chosen ID | Drop `Ledger-Principal`, query `/v1/whoami`, or ask with the write itself | The first write has `Ledger-Principal: ?`. Dropping it would bring back a repeated write, and a query fails behind proxies that route only writes. The node does not log that 401, and the Go client keeps its connection |
| Pending entries of format 2 | Give them sessions, or keep their IDs | Keep them, since an image may have sent them. They have 32 client IDs, which `after` cannot order, so each takes a round trip |
| An old client on a new log | A new header, or a new record type | Both. 0.2.0 ignores unknown fields, so it would send a session's entry under another ID. A log of format 2 cannot be rewritten on a full disk, so it gets a `format` record, which 0.2.0 rejects |
| How far an import has come | A later real row with `after`, or a request that can never execute | The latter, with the number 2⁶³−1. A real row could overtake rows that have IDs of their own. One round trip replaces a binary search, and a second one reads a position for the session token |
| When the batch record is written | At once, or after a response | After a response. The query of the principal had hidden that need: without it, a terminal that is offline during a restore would get `ledger_restored` for 32 entries that it never sent |

**Wrong guess.** I first planned the fallback for version 2, assuming that sessions needed the new replicas. New nodes serve them at version 2, so outboxes need not wait for the finalization.

**A behaviour that changed.** If a restore forgets the refusal of an import's row but keeps later rows, `--after-restore` used to execute that row out of order. It now counts as unknown.

**Signal handlers.** `threading.Event.set` takes a lock that `wait` and `clear` hold too, so a reentrant lock on the log alone would not have ended the deadlock of `close()`.
`python/tests/test_signal_handlers.py` calls `close()` at every line of an append and a flush.

**Evidence.** `tests/TestConformanceOfStoredOutboxes` sends outboxes that the Go and Python clients of 0.2.0 and 0.2.0-dev wrote against their own nodes, each killed with a batch unanswered.
`tests/TestUpgradeLosesAndRepeatsNoEntryOfOldAndNewOutboxes` runs twelve terminals through a rolling upgrade, and replaces the client of each at another step.

**Limits.** Two histories leave the cluster with the same bytes, so no client can tell them apart: an entry that was never sent, and one whose refusal a restore forgot or that another copy abandoned offline.
One row per opening is permanent; [its bug's entry](../bugs/outbox_openings_add_permanent_rows.md) has the proof.
