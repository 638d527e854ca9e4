# A client with a certificate could not write through a relaying node

Case: `certificate_client_cannot_write_through_relay`, which is also the test. Found by a model tester.

**How it showed.** `put` ended with `not_submitted` while the link was cut. It was a regression of ae152bb.

**Cause.** The client asked for its principal's name with a linearizable read, which a relaying node refuses.

**Fix.** It sends `Ledger-Principal: *` with that request, and a relaying node then answers from its own table. Every write still checks the name.

**Cost.** A new header value. A relaying node of 1ef112a ignores it, and still refuses.

**The case's setup.** It missed its last precondition in 8 of 80 runs on two overloaded cores. A stall of the nodes or of the proxies had caused an election, which gave the follower
a direct link, or one 503 for the last probe. Both are the documented responses to a stall. The case now repeats the cut after an election, and needs that probe only if no `put` committed.
