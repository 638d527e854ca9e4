# A PEM file with a byte order mark lost its first CA

Case: `ca_bundle_with_bom_drops_first_ca`. Found by a model tester.

**How it showed.** After an edit of `client-ca.crt`, the clients of its first CA got 401, while `ledgerkv_tls_reload_failing` was 0.

**Cause.** `pem.Decode` skips every block that it cannot read, and no reader noticed.

**Fix.** Every Go reader uses `textfile.NormalizePEM`, and the Python client `split_pem_blocks`. They undo encodings and line endings, and fail on a damaged block. A block that is commented out stays untrusted.

**Test.** `client/TestPEMFilesLoseNoBlock`, `python/tests/test_pem.py`, mutation `trust/skips-truncated-pem-block`.

**Cost.** A node or client with a damaged block no longer starts; CHANGELOG.md has the upgrade step. The Python client needs a temporary directory for a key pair that it must normalize.
