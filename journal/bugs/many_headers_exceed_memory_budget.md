# Idle connections retained their parsed headers

Case: `many_headers_exceed_memory_budget`. Found by a model tester.

**How it showed.** 7,700 connections that had each sent 2,000 header lines exceeded a budget of 1,200 MiB.

**Cause.** fasthttp keeps an entry and the largest buffer for each position in a header.

**Fix.** A connection keeps those buffers only after a small header. A request with over 100 fields holds a unit of `large_headers`. A check in the handler alone was rejected, because fasthttp also parses incomplete headers and trailers, so the connection counts lines as it reads them. The case now peaks at 521 MiB.

**Test.** `httpapi/TestManyFieldsAreChargedWhileTheyAreParsed`, with the mutation `admission/fields-are-not-refused`. Only the case covers the release of the buffers.

**Cost.** All input is scanned for line ends, which was not timed. A chunked body with over 100 consecutive lines like `name:value` needs a unit too.

**Later.** The [new HTTP server](../decisions/251-the-http-server.md) needs no memory per field, so the resource `large_headers` and its mutations are gone. `http1/TestMemoryDoesNotGrowWithTheFields` replaces the test above.

**Since then.** [The new HTTP server](../decisions/251-the-http-server.md) needs no memory per field, so `large_headers` and its mutations are gone. [305](../decisions/305-changed-tests.md) names the tests that replace them.
