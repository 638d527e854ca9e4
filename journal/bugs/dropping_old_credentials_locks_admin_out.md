# `--drop-old-credentials` locked the only admin out

Case: `dropping_old_credentials_locks_admin_out`. A lead, reproduced by a model developer.

**How it showed.** After a rotation whose token was lost, the command dropped the only usable credential.

**Cause.** It kept the newest hash without evidence that its secret exists and is valid already.

**Fix.** The only admin must run the command with the credential that remains.

**Test.** `cli/TestOnlyAdminKeepsItsOwnCredential`, mutation `trust/only-admin-drops-own-credential`.

**Cost.** A script that ends the only admin's rotation with the old credential now fails, and changes nothing. The HTTP API has no such check.
