# Import: exactly-once without state

## Problem

A rerun after an interruption of any length must execute each row once. The request table keeps a client's 1,024
highest outcomes, and one after a day of idleness, so a rerun cannot simply read the outcomes back.

## Options

| Option | For | Against |
|---|---|---|
| A progress file beside the input | Resumes without resending | Lost with the machine; absent for a pipe; still needs request IDs for the rows in flight |
| A progress key, which each row's transaction requires and advances | Works for any principal; resumes without resending | Puts a key that the user never wrote into scans and watches, needs rights on it, takes 2 of the 1,000 operations, and a refused row breaks the chain |
| Client ID = hash of the rows, request number = position (chosen) | No state anywhere | A rerun resends every row, and cannot tell which of the old rows were refused |

The chosen option reads `request_expired` as "executed". That is true only if the executed rows are a prefix of the file.
My first sketch missed the three answers that use no request number: `invalid_request`, `too_large` and
`permission_denied`. A row with one of them would be overtaken, expire, and be counted as executed by the next run: a
silent loss. So the import checks the server's limits itself before it sends anything, and `permission_denied` ends a stream.

The hash covers the parsed transactions, not the file's bytes, so saving the file again with CRLF or semicolons resumes
the same import. Hashing needs a first pass anyway; it copies the rows to an unlinked temporary file, which also covers
pipes and files that change meanwhile. The usual reason to edit a file between runs, a malformed row, no longer leaves
half an import behind.

## One row, one transaction

Grouping 1,000 rows per transaction would be faster, but the group size would become part of the import's identity, a
receipt for one container would disclose 999 others, and a history lookup would read blocks of 10 MB. Not built.

## Files as people save them

136 automatically derived variants of three samples (separators, encodings, titles, padding, number and date formats)
showed three silent misreads in the first version: a row of totals became the key `Total`, a NUL or a terminal colour code
became part of a key, and an empty file passed `--dry-run`. All three are errors now. The other differing results were
cells stored as written, which is intended. `--dry-run` also printed non-ASCII text as base64, which made it useless as a preview.
