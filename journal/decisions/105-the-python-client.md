# The Python client

## Problem

A Python terminal needed 140 lines of protocol code, and still waited out its whole attempt timeout on a paused node.

## How to hedge

Only the last option was built.

| Option | Verdict |
|---|---|
| `http.client` with a thread per attempt | Two thread handovers on every call, each of which can wait 5 ms for the interpreter lock in a busy program |
| asyncio, or httpx or aiohttp | A blocking caller needs a loop thread, with the same handovers. The libraries are a dependency on 4,000 terminals |
| Non-blocking sockets, with each exchange a generator | Chosen. A call waits for all its attempts on the caller's thread, and hands a loser to a thread only after a hedge. It costs a response parser of 90 lines, which is fuzzed |

Name resolution blocks, so it runs on a thread and wakes the call through a socket pair. A forked child would reuse its parent's request IDs and get the parent's outcomes, so it is refused.

## Measurements

These are single runs of 15 to 18 s on a shared host, with five nodes, TLS and all clients on 20 cores (`experiments/pythonclient`). Forty Python processes each make 7.5 handoffs/s
with Poisson arrivals, and a wait runs from the scheduled time. A node is paused for 1 s in every 3.

| Paused node | Other load, tx/s | Path | p50, ms | p99, ms | Longest wait, ms | Longest commit gap, ms |
|---|---|---|---|---|---|---|
| Follower | 0 | Direct | 3.4 | 9.3 | 17.6 | |
| Follower | 0 | Outbox | 5.2 | 14.3 | 20.7 | |
| Leader | 5,000 | Direct | 2.5 | 13.9 | 36.4 | 34.8 |
| Leader | 30,000 | Direct | 4.8 | 32.3 | 74.8 | 62.8 |
| Leader | 0 | Direct | 2.7 | 86.0 | 127.3 | Not measured |
| Leader, before followers shared suspicions | 10,000 | Direct | 3.1 | 24.2 | 104.9 | 73.4 |

The target of 20 ms holds for a paused follower. For a paused leader it holds only while the election is quick: no client can commit during the gap, and the longest wait is close to it.
At 300 tx/s in all, heartbeats are slow by design. At 30,000 tx/s the host was busy, which lengthens the detector's timeout. The 4,000 Go clients of that run, in one lagging process, had a p99 of 285 ms;
without the Python processes they had 61 ms, with a gap of 69 ms.

## Can the suite fail?

Five changes to a copy of the client each failed their test: one client ID per batch, no check of a discovered certificate, no check of the principal, no session token, and no comparison of revisions.
