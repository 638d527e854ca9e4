# A node accepts an archive credentials file that every user can read and write (open)

Case: `node_accepts_exposed_archive_credentials`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use with a wrong file mode. `credentials_file` has mode 0666.

**Promise:** ACCESS-11 (secrets have mode 0600, and a node refuses exposed keys). journal/bugs/insecure_node_accepts_exposed_signing_key.md admits it.

**Observed:** the node becomes ready, and no warning names the file (3 of 3 runs). The control, with that mode on `signing.key`, passes.

**Cause:** internal/server/config/archive.go:228 passes the path on without the check of the keys' modes.

**Elsewhere:** not run: `--s3-credentials`. The format supports `credential_process`, so write access may allow running a command as the node.

**Fix hint:** apply the check of `signing.key` to this file.
