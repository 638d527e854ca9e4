# New writes of a gateway failed after a readmission

Case `many_client_ids_stop_writes_after_readmission`. Found by a model tester.

**How it showed.** One client sent the requests of 4,000 client IDs. After its readmission, 117 new requests got `unauthenticated` with the outcome `unknown`, also when repeated.

**Cause.** The client kept the former principal's highest request number for each 16-bit hash of a client ID, so a collision bound a new request to that principal.

**Fix.** Both clients keep the number for each of the first 65,536 client IDs, and hash only [further ones](bug-overflow_of_client_ids_stops_writes_after_readmission.md).

**Test.** `client/TestFormerPrincipalKeepsExactlyItsRequestIDs` and `python/tests/test_principal.py`. The mutation is `outcomes/overflowing-client-id-is-not-bound`.

**Cost.** A client stores up to 65,536 client IDs for each principal that it has had.
