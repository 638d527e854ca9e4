# A reopened outbox cannot send through a relaying node

Case: `reopened_outbox_stalls_on_relaying_node`. Found by a model tester. Release 0.2.0-dev has it.

**How it shows.** A terminal reaches only a follower that relays its writes. After a restart of its program, three flushes time out, while a plain write of the same client commits. An outbox that stayed open sends its entry.

**Cause.** After its opening, and after each failed batch, an outbox gets its principal from a linearizable `/v1/whoami`, which a relaying node refuses.

**Attempts.** None. The fix of [another stall on such a node](outbox_stalls_on_relaying_node.md) recorded this as a limit and left it, and the case was written at the end of the round.
A relaying node answers that query with `Ledger-Principal: *`, which plain writes use. Whether that answer is safe for an outbox was not examined.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). An outbox needs no linearizable read before it sends. The case passes unchanged.
