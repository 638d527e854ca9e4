# Clients for Java and TypeScript

**Problem.** Terminals run Android and Node.js. Each should get a client of about 1,000 lines that passes the conformance suite. The Python client needs 3,800 lines for that suite,
because it also covers member discovery, slow links, the salvage of damaged outboxes, and the outboxes of 0.2.0.

| Option | Verdict |
|---|---|
| Port the Python client twice | Not built. It would add about 7,600 lines in two more languages |
| Generate both from `openapi.yaml` | Not built. A model reviewer's generated client committed, but had no request IDs and no failover, which are the whole job |
| A required core and named optional features | Chosen. No test changed for Go or Python |

The TypeScript client has 1,100 lines and passes the core. The Java client has about 1,850 lines without imports and blank ones, a third of them for the outbox, so it misses the size.

**Hedging is part of the core.** I first meant to omit it. Without it, a paused node costs an attempt timeout of 5 s, which is the commit wait that the project exists to avoid. The policy takes 32 lines.
One rule replaces the comparison of copies' speeds: of two responses that start together, only the first continues, and a response that is arriving gets a competitor once per attempt timeout. That passes four of the six tests of slow responses.

**Java uses OkHttp.** `HttpURLConnection` repeats a POST by itself, cannot cancel a connect, and has one pool per process, so it could not tell `not_submitted` from `unknown`. I decided that from its documentation, and did not try it.
OkHttp removes the path segments `.` and `..` even when they are escaped, as browsers do. A get of those keys uses the multi-get, and the history has a new form with the key in the query.

**Bugs that the suite found at the first run.** An escaped dot in a transaction ID is not decoded in a path. The Java call read `isDone` twice, and took an attempt that had succeeded in between for a failed one.

**Not done.** Nothing ran on Android or Windows.

## Discovery and succession, added later

The first version left both out to stay near 1,000 lines. Then a promotion would have needed new settings on exactly the terminals that ports have most of, so both clients got them, at about 400 lines for TypeScript and 500 for Java.

- A succession ends the running call, and the transport starts a new one with the same body. The call itself therefore knows one ledger, and its retry rules did not change. Only the flag "may be submitted" carries over.
- Both clients compared session tokens by version alone. A successor can continue from a lower version, so they now compare the term first.
- Node's agent resumes TLS sessions without calling `checkServerIdentity`, so the removal of a node replaces the endpoint's agent. Java checks the certificate in a network interceptor before each request instead.
- Java takes Ed25519 from the platform. Writing the curve arithmetic again, as the Python client must, was rejected: older platforms can register a provider. That case was not run.
- The tests of both features assumed an outbox. They now send plain commits through a client that has none.
