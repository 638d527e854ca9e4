# 432. An audit succeeds only for what it has checked

| Question | Option | Verdict |
|---|---|---|
| A replay cannot check that a removal was due | Print the number, and exit 0 | The earlier choice. A job that tests the status took it for a full check |
| | Always fail | A ledger with lost history could not be replayed from a snapshot |
| | **Fail, unless `--accept-unchecked-removals` is given** | Chosen |
| A time between two opposite jumps ([381](381-reads-by-time-after-a-jump.md)) | Read a fixed number of records after the time | The second jump can be any distance away |
| | Read every later record | The cost would follow the ledger's age |
| | **Look up the newest time evidence, as `audit get` looks up a key** | Chosen. It is the value that a node uses, and it replaces the search after a gap |

**Cost.** An audit by time also reads from the end of its source back to the newest evidence, which a leader writes about hourly. Without one it reads back to the newest signed snapshot, and hashes that, or else back to the audited time.
`TestCostOfOperationsGrowsLogarithmicallyWithAge` passes unchanged. A source that ends, or is damaged, before the second jump cannot show it.
