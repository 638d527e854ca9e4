# A Python client presented a replaced certificate, and a write executed twice

Case `python_presents_replaced_certificate`. Found by a model tester.

**How it showed.** While a write was being retried, `ca.crt` changed and an RSA client certificate was replaced with another principal's ECDSA one. The retry executed again as that principal.

**Cause.** For the new CAs, the client built a TLS context, loaded the current files, noticed that they had changed, and loaded the first pair over them. OpenSSL keeps one pair per key type.
`load_credentials` also loaded the files before it copied them, so a replacement between those two steps gave it two pairs.

**Fix.** `KeyPair` copies the files first, and builds every context. A context receives one pair: from the files if they equal the copy before and after the load, and otherwise, in a new context, from the copy.
The Go client names its principal in each request, and was not affected.

**Test.** `tests/TestConformanceOfACertificateThatIsReplacedDuringAWrite`, for both clients.

**Cost.** None.
