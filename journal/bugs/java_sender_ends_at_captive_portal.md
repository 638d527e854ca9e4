# The Java outbox's sender ends for good after a brief untrusted certificate (open)

Case: `java_sender_ends_at_captive_portal`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. For 8 s, a captive portal answers the terminal's connections with its own certificate, while `runSender` has an entry.

**Promise:** JAVA-5 and CLIENT-13; docs/reference/outbox.md: the sender "retries for as long as the cluster is unreachable", and "When an outbox stops" does not list this error. Outbox.java: it "throws only an error that no retry corrects".

**Observed:** `runSender` threw `untrusted_certificate`, and the entry was still unsent 20 s after the network had returned, in 3 of 3 runs. A Python sender behind the same proxies retried and committed. The control, which closes the connections instead, passed. The entry stays on disk until the program starts another sender.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Outbox.java:87 and LedgerException.java:55 do not count `untrusted_certificate` as transient.

**Elsewhere:** from reading, a terminal whose clock is wrong at boot gets the same error. `wrong_ledger` also ends the Java sender, while the Go sender retries it (client/errors.go:180). A running Java or TypeScript watch ends at an untrusted certificate too, while a Go watch that has had an event continues (client/watch.go, `isForeign`).

**Fix hint:** retry both codes in `runSender`, and let a started watch survive an untrusted certificate.
