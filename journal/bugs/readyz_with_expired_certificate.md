# /readyz ignored an expired certificate

Case: `readyz_with_expired_certificate`. Found by a model tester.

**How it showed.** `/readyz` gave 200 although no verifying client could connect.

**Cause.** Readiness did not depend on the certificate.

**Fix.** A node is not ready once a certificate of its own chain has expired, and says so.

**Test.** `tests/TestNodeWithAnExpiredCertificateIsNotReady`.

**Cost.** None.
