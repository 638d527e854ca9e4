# The Python client could not reach a host name with a trailing dot

Case `python_fails_on_absolute_host_name`. Found by a model tester, from a public report about another database.

**How it showed.** With the credentials that `init` wrote for `db1.quay.example.`, every call timed out, while the commands worked.

**Cause.** The client sent the dot in the TLS server name, which RFC 6066 forbids, and the node aborted the handshake.

**Fix.** Only the resolver gets the dot. The server name and the check of the certificate use the name without it, for configured and discovered endpoints, calls and watches.

**Test.** `tests/TestConformanceOfAnAbsoluteHostName`, for both clients.
