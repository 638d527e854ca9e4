# A stream ignored an unannounced `If-Match` trailer without an error

Case: `stream_ignores_unannounced_condition_trailer`. Found by a model tester on release 0.3.0.

**How it showed.** The line committed although the trailer was false, and the response had no error.

**Cause.** Only a body that is read whole had its trailers checked.

**Fix.** The stream ends with an `invalid_request` line that names the trailer. The lines cannot wait for it, because a client may wait for each result before it sends the next line.

**Test.** `httpapi/TestStreamReportsAnUnannouncedTrailer`.
