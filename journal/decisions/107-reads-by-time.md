# Reads by time

**Problem.** No read accepted a time, so finding 90 events between two times meant reading 11,966.

**Search.** Record times never decrease, so a node bisects the versions with its authenticated record reader. An index was rejected: it would add
work to commits and a file to authenticate, and old ledgers would lack it. Offline, the first record of each probed chunk is only a hint, and the two
signed records around the time prove the result.

**Finality.** The answer for a time after the newest record could change: a batch with an earlier time may be in flight, or the next leader's clock may be behind.

| Option | Verdict |
|---|---|
| A linearizable read | It excludes neither case |
| Wait for a margin on the local clock | Wrong after a pause or a clock jump |
| Refuse the time | An idle ledger could not answer for any recent time |
| Append a record | A read would grow the ledger |
| Commit a request that is always refused | Chosen. Its batch raises the replicated time without a record or a new message. Concurrent reads share one |

Offline, nothing proves that a copy is complete after its last signed record, so such a time is an error.

**Measured** on a shared host: one node, chunks in the page cache, and 300 gets at random times from a Python client. The key was written once, at the start.
The export covers 5 ms, and ran three times. Searches in an archive were tested but not timed.

| Ledger | Get by time, p50 | Get by time, p99 | Get by the same ID, p50 | `audit export --from T --to T` |
|---|---|---|---|---|
| 987 records, 0.4 MB | 0.88 ms | 3.4 ms | 0.46 ms | 0.04 s |
| 2,324,861 records, 1.0 GB | 2.25 ms | 4.7 ms | 0.83 ms | 0.83 to 0.86 s |

The export verifies a 64 MiB chunk three times: once for each time, and once for the output.
