# A session read returns an older value than a refusal has shown (open)

Case: `session_read_precedes_value_of_refusal`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use behind a round-robin proxy. A conditional write is refused, and its `failures` show the key's committed value and transaction ID. The client's next session read goes to a node that lags. The script makes this deterministic by cutting off the preferred node.

**Promise:** CLIENT-4 and P4; docs/reference/concepts.md:65 ("includes everything that the client has seen"); docs/internals/clients.md:35 ("the highest committed ID ... of any response").

**Observed:** the Java, TypeScript and Python clients all saw "yard" in the refusal and then read "ship", in 3 of 3 runs. The control, which learns the value from a read, passed. Without any fault, five TLS nodes behind a round-robin HAProxy and one other writer gave the TypeScript client an older value in 220 of 3,191 session reads (refusal 2.4980, read 2.4978). A terminal that reloads after a refusal can thus show the holder that the refusal contradicted.

**Cause:** only commits and reads advance the token: typescript/src/client.ts:193, java/src/main/java/example/hubbard/ledgerkv/Client.java:230, python/ledgerkv/_client.py:404.

**Elsewhere:** the Go client has the same logic (client/write.go:128; not run), as do refused outbox results. `getReceipt` advances the token in Go and Python, but not in Java or TypeScript.

**Fix hint:** advance the token with each `failures[].transaction_id`. A key that was deleted has no ID there, so a `read_at` in the refusal would be the complete fix.
