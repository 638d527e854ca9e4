# A node accepted archive credentials that every user could write

Case: `node_accepts_exposed_archive_credentials`. Found by a model tester on release 0.3.0.

**How it showed.** With mode 0666 on `credentials_file`, the node became ready and named no file.

**Cause.** Only the keys had a check of their mode.

**Fix.** A member or standby node refuses a file that its group or other users can write, since its `credential_process` runs as the node.

**Test.** The case.

**Cost.** A node with such a file does not start until `chmod 600`.

**What remains.** A file that others can only read gets a warning. A refusal would stop the rolling upgrade of every node with mode 0644, and an existing case runs such a node. `~/.aws` and `--s3-credentials` are not checked.
