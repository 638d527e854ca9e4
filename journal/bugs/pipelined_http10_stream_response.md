# A refused write received the response of the next pipelined request

Case: `pipelined_http10_stream_response`. Found by a model tester.

**How it showed.** A PUT with a false condition, pipelined before an HTTP/1.0 stream, got the stream's `200 committed`.

**Cause.** fasthttp holds a response back while further input is buffered, and `sendCloseDelimited` writes to the socket directly.

**Fix.** Each handler sets its write deadline through the request's context, which makes fasthttp flush that response at once. Moving the stream into the hijack handler was rejected: a shutdown would no longer wait for it.

**Test.** `httpapi/TestPipelinedResponsesKeepTheirOrder`, with the mutation `outcomes/response-is-overtaken`.

**Cost.** Pipelined responses take one write each. This was not timed.
