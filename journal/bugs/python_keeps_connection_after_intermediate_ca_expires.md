# The Python client keeps using a connection after an intermediate CA of the node's certificate has expired

Case: `python_keeps_connection_after_intermediate_ca_expires`. A model developer wrote it for a known limit of [the fix for expired CAs](expired_ca_keeps_connection.md).

**Trigger.** A node has a certificate of an intermediate CA that expires after 10 s. A client writes once a second until 3 s after that time.

**How it shows.** A write committed 3 s after the expiry, while a new client refused the node.

**Cause.** The client follows the expiry of the server's certificate and of the CAs in `ca.crt` only.

**Fix.** A connection ends with the first expiry in its verified chain. OpenSSL keeps no chain for a resumed session, so the client stores that time with the session.
Before Python 3.13 the chain is available only through the private `_sslobj`. An interpreter without it follows the server's certificate and `ca.crt`, as before.

**Test.** The case, with Python 3.11. The Java and TypeScript clients were not run.

**Cost.** Each full handshake decodes the certificates of the chain.
