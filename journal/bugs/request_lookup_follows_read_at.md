# An import's session token could precede a skipped row

Case: `request_lookup_follows_read_at`. A model tester found it by reading, and another one showed the race on three real nodes.

**How it showed.** `/v1/whoami` reported `request_executed` with a `read_at` before that request. The import skips such a row and takes `read_at` as its session token, so a session read could miss the row.

**Cause.** The node determined `read_at` before the lookup, and the request could commit between the two.

**Fix.** After a lookup that finds the request, the node reads its store's position again.

**Tests.** The case, and `httpapi/TestReadAtIncludesTheFoundRequest`.

**Cost and limits.** One local read for each such lookup. A relaying node's answer has no `read_at`, and so advances no token.

**How it ended.** That lookup ended with [one request identity](../decisions/155-clients-under-one-identity.md), and the case with it. The import now reads a position after it has learned how far it has come, which `client/TestImportUnderADeadlineOmitsExecutedRows` requires.
