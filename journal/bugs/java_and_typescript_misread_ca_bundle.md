# The Java and TypeScript clients fail on CA bundles that the manual allows (open)

Case: `java_and_typescript_misread_ca_bundle`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. During a replacement of the CA, the new one is appended to a `ca.crt` without a final newline.

**Promise:** ACCESS-18 (docs/operations/security.md#certificates): a PEM file may have UTF-16, byte order marks, "indentation or no newline between blocks". A damaged block invalidates it "for nodes, commands and clients".

**Observed:** Java cannot create its client. TypeScript silently drops both CAs, and reports `untrusted_certificate`. 2 of 2 runs failed; the control with a newline passed. The commands and Python accept each of these forms:
| `ca.crt` | Java | TypeScript |
|---|---|---|
| Indented second CA, or one appended in UTF-16 | Drops it | Drops it |
| Only CA indented, or CR line ends | Accepts | Drops it |
| Byte order mark before the second CA | Refuses | Accepts |
| UTF-16, or a Latin-1 comment | Refuses | Refuses |
TypeScript also accepts a truncated last block.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Tls.java:63 and typescript/src/endpoint.ts:98 pass the text to the platform's parser.

**Elsewhere:** Java refuses a `client.crt` that also holds its key ("signed fields invalid"), and an `EC PRIVATE KEY`. Both refuse a UTF-16 token. Go and Python accept all three.

**Fix hint:** port the Python client's PEM reader, and share its test files.
