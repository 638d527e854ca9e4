# Administrative bodies accepted null, and a GET a chunked body

Case: `null_and_chunked_get_body_accepted`. Found by a model tester.

**How it showed.** `"grants": null` removed every grant, and a scan ignored the prefix in its chunked body.

**Cause.** `decodeJSONBody` mapped null to the zero value. The check for a GET body tested for a positive length, which is -1 for chunks.

**Fix.** `decodeJSONBody` uses `strictjson.Unmarshal`, and a chunked GET gets 400.

**Test.** `httpapi/TestUnclearOrIgnoredRequestPartIsRefused`, with the mutation `outcomes/chunked-get-body-is-ignored`.

**Cost.** A program that sends null must omit the field.
