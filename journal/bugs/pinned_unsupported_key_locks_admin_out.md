# A pinned certificate with an unsupported key locked the only admin out

Case: `pinned_unsupported_key_locks_admin_out`. Found by a model tester.

**How it showed.** `principal rotate admin --pin-cert` dropped the token for an RSA-PSS, Ed448 or P-224 certificate, or for the cluster's `ca.crt`.

**Cause.** The command checked neither the key type nor the key usage.

**Fix.** It refuses keys that `crypto/tls` does not accept. `rotate` takes a CA's certificate without `digitalSignature` only with `--keep-current`. It cannot refuse every CA, since `openssl req -x509` marks a self-signed certificate as one.

**Test.** `cli/TestRotationRefusesAnUnusableCertificate`.

**Cost.** None. The command still cannot know who holds the private key.
