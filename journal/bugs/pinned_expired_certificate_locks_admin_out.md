# A rotation to an expired certificate locked the admin out

Case: `pinned_expired_certificate_locks_admin_out`. Found by a model tester.

**How it showed.** `principal rotate admin --pin-cert` exited with status 0, and then the token and the certificate got 401.

**Cause.** The command checked nothing about the certificate before it dropped the current credentials.

**Fix.** `checkPinnedCertificate` refuses an expired certificate, a node's, a chain that starts with the issuer, and one that is not valid yet if the current credentials would be dropped.

**Test.** `cli/TestRotationRefusesAnUnusableCertificate`, mutation `trust/pins-expired-certificate`.

**Cost.** The check uses the clock of the command's host. The API and `--drop-old-credentials` know only the hash, so they cannot make it.
