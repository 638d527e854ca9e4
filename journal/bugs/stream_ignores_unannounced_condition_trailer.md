# A stream ignores an unannounced If-Match trailer, and reports no error (open)

Case: `stream_ignores_unannounced_condition_trailer`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use by an unusual client. A chunked stream ends with a false `If-Match` trailer that no `Trailer` header announces.

**Promise:** CORE-22 (a trailer that starts with `If-` is refused). docs/reference/api.md states the limit.

**Observed:** status 200 with one `committed` line, and the value is replaced (3 of 3 runs). The control, which announces the trailer, gets 400.

**Cause:** internal/server/httpapi/framing.go:34 is a stream's only check. The check at body.go:50 applies only to bodies that are read whole.

**Elsewhere:** by the code, `Ledger-Id` and `Ledger-Principal` as such trailers.

**Fix hint:** the lines have executed by then, so end the response with an error line that names the ignored trailer.
