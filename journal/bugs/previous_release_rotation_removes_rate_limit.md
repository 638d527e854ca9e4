# A rotation with the command of 0.2.0 removed the rate limit

Case: `previous_release_rotation_removes_rate_limit`. Found by a model tester on release 0.3.0.

**How it showed.** `principal rotate` exited with status 0, and the principal had no limit.

**Cause.** The node took an absent `rate_limit` for a removal.

**Fix.** [An absent field keeps the limit](../decisions/412-guards-in-the-node.md). The Go client always sends the field, and repeats the request without it if a node of 0.2.0 refuses it.

**Test.** `httpapi/TestAbsentRateLimitIsKept`, mutation `guards/absent-rate-limit-is-removed`.

**Cost.** A client of 0.3.0 cannot remove a limit. It gets 400 if that is its only change, and otherwise the limit stays.
