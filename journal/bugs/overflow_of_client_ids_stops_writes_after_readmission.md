# A client with more than 65,536 client IDs refuses new writes after a readmission

It was the remainder of [a bug that a model tester found](many_client_ids_stop_writes_after_readmission.md).

**How it shows.** After a change of principal, some new requests get `unauthenticated` with the outcome `unknown`. None executes twice. A program with one client ID per request or per stream is the likeliest to be affected.

**Cause.** To bound its memory, a client identifies every client ID after the first 65,536 by a 16-bit hash. A collision binds a new request to the former principal.

**Resolution.** The code that had this bug was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone), and its case was deleted. Every client now stops after a readmission, which is a known issue.
