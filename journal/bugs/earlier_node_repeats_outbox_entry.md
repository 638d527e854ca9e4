# An earlier node repeats an outbox entry for a second principal

Case `earlier_node_repeats_outbox_entry`. A model noted it as a limit of [claims](outbox_copies_send_at_once.md).

**How it shows.** An outbox and its image send one addition to a node of 0.2.0-dev as two principals, and the counter is 2. The copies need not send at the same time, as the README had said.

**Cause.** That node ignores `Ledger-Match-Principals`, and scopes each request ID to its principal. It ends when all nodes are upgraded.

| Option, not built | Why it is no fix |
|---|---|
| A current leader checks forwarded requests | The leader may be an earlier node too, as in the case |
| The client adds a condition and a marker key | That changes the user's transaction, needs a right to that key, and makes the retry of a sent entry a conflict |
| The client reads the key's history first | That needs the right to read, and two copies can both pass it |
| The client refuses earlier nodes | Every outbox then stops on a cluster that is not upgraded |

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). An old node rejects a session, and the outbox keeps the entry. The case now requires that of 0.2.0, and one execution after the upgrade.
