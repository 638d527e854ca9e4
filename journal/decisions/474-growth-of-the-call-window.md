# 474. The growth of the TypeScript client's window

The window of [425](425-progress-of-attempts.md) grew by a quarter per round trip. At 700 ms it admitted 769 of 1,000 calls in time. The rejected options were judged by reading, and not built.

| Option | Result |
|---|---|
| Start at 256 | A nearby client starts that many handshakes at once |
| Bound only the concurrent handshakes | A handshake needs two round trips, so the growth still depends on the distance |
| Derive the size from the latency | A new client has no measurement, and one slow first call would admit hundreds at once |
| **Add 16 calls after each 25 ms in which the event loop was idle for over half of the time** | Chosen. The 1,000 calls complete in 2.8 s |

The limit is one call per millisecond of the fastest call's latency, between 256 and 1,024. The fastest call counts because an overloaded cluster raises the other latencies.
