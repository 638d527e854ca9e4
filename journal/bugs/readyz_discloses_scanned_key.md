# /readyz showed a client's key

Case: `readyz_discloses_scanned_key`. Found by a model tester.

**How it showed.** After a scan had found damage, `/readyz` repeated the scanned prefix to anyone.

**Cause.** The text of a storage error became the public reason. Several such errors hold keys or client IDs.

**Fix.** The two functions that publish a reason replace all quoted text, which also covers the marker files of earlier releases. The errors of `statehash`, which can reach a status by other paths, name no key.

**Test.** `node/TestReasonsShowNoQuotedKey`, `node/FuzzRedactQuotedText`.

**Cost.** An operator needs the log for the quoted parts.
