# The Java and TypeScript clients fail on CA bundles that the manual allows

Case: `java_and_typescript_misread_ca_bundle`. Found by a model tester on release 0.3.0.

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

**Cause:** Both clients passed the file's text to the platform's parser.

**Fix:** Both read PEM files by the Python client's rules, and accept UTF-16 in the other files. Java also accepts a certificate file that holds its key, and an `EC PRIVATE KEY`.

**Test:** `TestConformanceOfConcatenatedCAFiles` and the case.

**Cost and limits:** A damaged block is now an error in both.
