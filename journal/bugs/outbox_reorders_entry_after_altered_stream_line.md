# An outbox reorders an entry after an altered stream line

Case: `outbox_reorders_entry_after_altered_stream_line`. Found by a model tester.

**How it shows.** A proxy once inserts a NUL byte into the first of two lines. The flush stops with `invalid_request`, and the next one commits the first entry after the second, so the key keeps the older value.

**Cause.** The node continues a stream after a malformed line, and the clients take that line as `not_submitted`. This is a regression of [another fix](retry_without_body_is_reported_as_refused.md). Before it, the entry was reported as refused and never executed.

**No fix was built.** The node could end an outbox's stream at a syntax error. That changes the stream protocol, and was not tried for lack of time before the release. The other fix stays, since without it a truncated retry makes a committed write appear refused.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). Each line names its predecessor in `after`. The case passes unchanged.
