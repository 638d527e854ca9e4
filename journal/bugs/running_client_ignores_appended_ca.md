# Running clients ignored a new CA

Case: `running_client_ignores_appended_ca`. Found by a model tester.

**How it showed.** After the documented replacement of a CA, a running `watch` refused every node.

**Cause.** Both clients read `ca.crt` once.

**Fix.** They reread it before each handshake, and at most once a second for an open connection, which they drop if it is no longer trusted. `TLSConfig.RootCAs` still verifies: `InsecureSkipVerify` with a callback would have lost the check of IP addresses. Python builds a new context with its first client certificate, because it does not bind its requests to a principal.

**Test.** `client/TestRunningClientFollowsItsAuthorityFile`, `tests/TestRunningPythonClientFollowsItsAuthorityFile`.

**Cost.** One read of a small file per handshake. A Python client reconnects after each change of the file. If its certificate files have changed too, the first key passes through a private temporary directory.
