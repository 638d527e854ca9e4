# A client fell back to its first certificate

Case: `second_certificate_rotation_ends_watch`. Found by a model tester.

**How it showed.** A watch ended with 401 between the copies of `client.key` and `client.crt` in a second rotation.

**Cause.** While the files did not match, the client presented the pair with which it had started. `NewHTTPClient`, which `backup` uses, kept connections with a replaced certificate.

**Fix.** The client keeps the last pair that loaded. `NewHTTPClient` repeats a request that got 401 once on a new connection.

**Test.** `client/TestRotationNeverReturnsToAnEarlierCertificate`.

**Cost.** None.
