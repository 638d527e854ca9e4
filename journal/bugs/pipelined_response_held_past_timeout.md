# A response waited for the next pipelined request

Case: `pipelined_response_held_past_timeout`. Found by a model tester.

**How it showed.** The response to a committed PUT with a timeout of 1 s arrived after 20 s.

**Cause.** fasthttp does not flush while further input is buffered.

**Fix.** The [fix of the order of pipelined responses](pipelined_http10_stream_response.md) makes it flush every response.

**Test.** `httpapi/TestResponseDoesNotWaitForTheNextPipelinedRequest`, with the mutation `admission/pipelined-response-is-held`.

**Cost.** Nothing beyond that fix.
