# 407. Undisclosed batches

After a succession, a batch may get the successor's tag only if the program has seen none of its results. That fact was only in memory.

| Option | Syncs per batch | Result |
|---|---|---|
| Assume a disclosure at each opening, as 0.3.0 does | 2 | A restart before a promotion voids up to 32 entries |
| Record the disclosure without a sync | 2 | After a power loss, a refusal that the program has seen could execute |
| Mark the batch only after a failed attempt | 2, and 4 after a failure | It misses a crash or a close during the first attempt, which can last a whole timeout |
| **Write the batch as undisclosed, and sync a copy without the field before the first result** | 4 | Chosen |

The added syncs follow the commit, so they delay the handler and a backlog, but not the write. Their time was not measured.
Release 0.3.0 ignores the field and accepts the second record, so the format version stays. It does not clear the field, so an acknowledgement within the batch counts as a disclosure too.
A batch gets a new tag only if the client has left its ledger by a signed statement. After a restore with new credentials, its entries still get `ledger_restored`.
