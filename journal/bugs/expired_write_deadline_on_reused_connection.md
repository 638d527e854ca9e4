# An expired write deadline dropped later responses

Case: `expired_write_deadline_on_reused_connection`. Found by a model tester.

**How it showed.** After 33 s of idleness, a connection closed in place of 100, 408 or 413.

**Cause.** Nothing cleared the write deadline of the previous response.

**Fix.** fasthttp clears a deadline that the handler has set, as [each now does](pipelined_http10_stream_response.md). That left `100 Continue` and protocol errors without any deadline, so they now set their own.

**Test.** `httpapi/TestWriteDeadlineEndsWithItsResponse`, with the mutation `admission/write-deadline-remains`.

**Cost.** None.
