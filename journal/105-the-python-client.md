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
