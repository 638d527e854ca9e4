# Leads about the clients that cannot occur

**A certificate file that is swapped during a stream or an import.** It was [fixed earlier](bug-replaced_certificate_duplicates_write.md). Both send through `executeTransactions`, which binds the principal first, and `tests/TestClientKeepsItsPrincipalWhenItsCertificateIsReplaced` covers both.

**A chunked response that is cut before its final CRLF.** `parseResponse` returns an error for every proper prefix of a chunked response, as `client/TestParseResponseAtEverySplit` shows. `pollResponse` then reports it as incomplete, and `readResponse` reads the rest or fails and closes the connection. Python's `_read_chunk_size` reads through the empty line before it clears `_has_more_chunks`, without which the connection is not reusable.
