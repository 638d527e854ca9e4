# 406. The session token of a refusal

A refusal shows committed values, so a later session read must not be older.

| Option | Result |
|---|---|
| Only the IDs in `failures` | A deleted key has none. Kept for nodes of 0.3.0 |
| A linearizable read after each refusal | A session read would need a majority |
| The ID of the refusal's version as `read_at` | The outcome stores only the version, and its term may need a read of the ledger |
| **The entry node's committed ID after it has read the failures** | Chosen. It costs one read of the store's position. Retries get the same failures, but may get a later `read_at` |

In Java and TypeScript, `acceptResponse` checks the ledger and takes the IDs from the JSON of every response, line and event, and no call touches the token.
In Go and Python, the same function checks every response and event, and advances the token for errors and events. Their calls decode successful bodies into types, and advance
the token afterwards, because a second parse would slow each commit. `TestConformanceOfTheSessionToken` holds all four to one rule.
