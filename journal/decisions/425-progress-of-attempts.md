# 425. The progress of attempts in Java and TypeScript

Both clients relied on their platform's socket timers, and delayed a hedge by 1 s per 20 kB on any link. The rejected options were judged by reading, and not built.

| Option for a large request | Result |
|---|---|
| Hedge it like a small one until a timeout, as Go does | Three copies share a slow uplink from the first 10 ms, so writes that worked would fail |
| Race two small probes beside it | A full uplink delays both, so it needs a second measurement |
| **Wait twice the time that the last large request needed for this size, or up to a third of the attempt timeout before the first** | Chosen. With the defaults, two paused nodes cost 3.3 s once. After the first large write, the case's puts beside a paused node took 24 to 327 ms |

A large call that times out while several nodes are silent marks the link as slow, and the next success measures it again.
By calculation, a first write of about 60 to 100 kB at 20 kB/s can now time out where it did not. This was not run.

| Option for a burst in TypeScript | Result |
|---|---|
| `maxSockets` of the agent | The hedge timers run in its queue, and a queued request hides whether its socket was reused |
| A fixed bound on calls | 32 limits a distant client, and 256 starts that many handshakes at once |
| **A window for each route that grows from 32 to 256 by one for four completed calls** | Chosen. 3,000 puts commit in 4.1 s, where one did |

The first queue let a call wait until its deadline. At 2,000 reads a second against a mock that served 850, every call then started too late, none succeeded, and each cost a connection.
A call now leaves the queue after three quarters of its time, and the same load keeps 840 a second without a new connection.

Each attempt also has its own timer until its response starts. It restarts with the connection, and with each 16 KiB that the socket takes.

Decisions [473](473-probe-before-a-large-write.md) and [474](474-growth-of-the-call-window.md) replace the delay of the first large write and the growth of the window.
