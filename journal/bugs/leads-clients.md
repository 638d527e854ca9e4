# Leads about the clients that cannot occur

**A certificate file that is swapped during a stream or an import.** It was [fixed earlier](replaced_certificate_duplicates_write.md). Both send through `executeTransactions`, which binds the principal first, and `tests/TestClientKeepsItsPrincipalWhenItsCertificateIsReplaced` covers both.

**A chunked response that is cut before its final CRLF.** `parseResponse` returns an error for every proper prefix of a chunked response, as `client/TestParseResponseAtEverySplit` shows. `pollResponse` then reports it as incomplete, and `readResponse` reads the rest or fails and closes the connection. Python's `_read_chunk_size` reads through the empty line before it clears `_has_more_chunks`, without which the connection is not reusable.

**A lost or repeated entry of an outbox whose file system has no free block.** Another program filled a tmpfs beside a backlog of 300 additions. The Python outbox opened, sent one batch, and failed with ENOSPC at an acknowledgement, three times. Each retry repeated one result. Once space was free, all 300 had results and the counter was 300. The outbox does not drain until then: [its reserve](outbox_that_filled_its_disk_cannot_send.md) does not hold against other programs. The Go client was not run.
