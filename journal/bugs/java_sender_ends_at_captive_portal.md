# The Java outbox's sender ends for good after a brief untrusted certificate

Case: `java_sender_ends_at_captive_portal`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. For 8 s, a captive portal answers the terminal's connections with its own certificate, while `runSender` has an entry.

**Promise:** JAVA-5 and CLIENT-13; docs/reference/outbox.md: the sender "retries for as long as the cluster is unreachable", and "When an outbox stops" does not list this error. Outbox.java: it "throws only an error that no retry corrects".

**Observed:** `runSender` threw `untrusted_certificate`, and the entry was still unsent 20 s after the network had returned, in 3 of 3 runs. A Python sender behind the same proxies retried and committed. The control, which closes the connections instead, passed. The entry stays on disk until the program starts another sender.

**Cause:** The Java sender had its own list of errors to retry, which lacked `untrusted_certificate`. The Java and TypeScript watches ended at it too.

**Fix:** Senders and started watches follow one table ([426](../decisions/426-actions-after-failures.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** A sender with a wrong CA retries without end, as in Go and Python. `flushEntries` reports the error.
