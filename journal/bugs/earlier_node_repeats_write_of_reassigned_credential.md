# A node of an earlier release repeats a write whose credential passed to another principal

Case `earlier_node_repeats_write_of_reassigned_credential`. Found by a model developer during [the fix for current nodes](reassigned_certificate_duplicates_write.md).

**How it showed.** With nodes of 0.2.0-dev, the current Python client's addition still executes twice.

**Cause.** Those nodes ignore `Ledger-Principal`.

**Why it stayed open.** Such a node selects the principal when a request arrives, and the request cannot restrict it. A client that asked `/v1/whoami` before each retry would narrow the interval, but the change can commit between that answer and the retry. That was not implemented. The upgrade of every node ends the bug.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). Nodes that ignore `Ledger-Principal` are refused by their peers, and reject sessions. The case now requires that rejection of 0.2.0, and one execution of a chosen ID on both releases.
