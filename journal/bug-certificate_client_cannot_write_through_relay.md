# A client with a certificate could not write through a relaying node

Case: `certificate_client_cannot_write_through_relay`, which is also the test. Found by a model tester.

**How it showed.** `put` ended with `not_submitted` while the link was cut. It was a regression of ae152bb.

**Cause.** The client asked for its principal's name with a linearizable read, which a relaying node refuses.

**Fix.** It sends `Ledger-Principal: *` with that request, and a relaying node then answers from its own table. Every write still checks the name.

**Cost.** A new header value. A relaying node of 1ef112a ignores it, and still refuses.
