# --pin-cert pinned the issuer of a chain with a byte order mark

Case: `pinned_chain_with_bom_locks_admin_out`. Found by a model tester.

**How it showed.** `principal rotate admin --pin-cert` exited with status 0, and then the token and the certificate got 401.

**Cause.** That of [the CA bundle](ca_bundle_with_bom_drops_first_ca.md): the first block was skipped.

**Fix.** The same.

**Test.** `client/TestPEMFilesLoseNoBlock`, `cli/TestRotationRefusesAnUnusableCertificate`.

**Cost.** No further one.
