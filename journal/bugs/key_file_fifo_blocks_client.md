# A credential in a named pipe blocked a client past its timeout

Case `key_file_fifo_blocks_client`. Found by a model tester.

**How it showed.** `get` with such a `--key-file`, and a Python client with such a `ca.crt`, never returned.

**Cause.** Both clients read their credential files again, and a second opening of a pipe waits for a writer. The [earlier fix](ca_file_fifo_blocks_client.md) covered only the Go client's CA file.

**Fix.** Both read a CA file, a certificate or a key again only if it is a regular file.

**Test.** `tests/TestConformanceOfCredentialsInNamedPipes`, for both clients and each of the three files.

**Cost.** A certificate whose key came from a pipe is not renewed in place. Python's `ssl` module loads a key only from a file, so a pair from a pipe is in a private temporary directory while it is loaded.
