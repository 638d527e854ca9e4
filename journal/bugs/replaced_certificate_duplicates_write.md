# A write executed twice after its certificate was replaced by another principal's

Case: `replaced_certificate_duplicates_write`. Found by a model tester.

**How it showed.** After a lost response, the retry of `add` presented the new certificate, and the counter reached 2. The lead about streams and imports was the same bug: the new test failed before the fix.

**Cause.** The Go client rereads its certificate at each handshake, and request IDs are scoped to the principal.

**Fix.** Such a client gets its principal's name before its first transaction, and sends it as `Ledger-Principal` from then on. A node answers 401 to another principal's credential, and the call's outcome covers the earlier attempts.

Comparing common names in the client was rejected: pinned certificates of two principals can share one, and a principal's renewed certificate can have another.

**Test.** `tests/TestClientKeepsItsPrincipalWhenItsCertificateIsReplaced` with a commit, a stream and an import, and the mutation `outcomes/principal-is-not-bound`.

**Cost.** A new request header, and one read per client with a certificate. A change of principal needs a new client. Nodes of earlier releases ignore the header.
