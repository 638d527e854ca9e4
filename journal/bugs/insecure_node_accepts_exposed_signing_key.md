# An insecure node accepted an exposed signing key

Case: `insecure_node_accepts_exposed_signing_key`. Found by a model tester.

**How it showed.** A node without TLS started with `signing.key` in mode 0666.

**Cause.** The check was part of loading the TLS files.

**Fix.** Every node checks the mode. The archive's `credentials_file` still has no such check.

**Test.** `tests/TestInsecureNodeRefusesAnExposedSigningKey`.

**Cost.** Such a node needs `chmod 600` before the upgrade.
