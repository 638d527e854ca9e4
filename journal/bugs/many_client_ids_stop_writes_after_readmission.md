# New writes of a gateway failed after a readmission

Found by a model tester.

**How it showed.** One client sent the requests of 4,000 client IDs. After its readmission, 117 new requests got `unauthenticated` with the outcome `unknown`, also when repeated.

**Cause.** The client kept the former principal's highest request number for each 16-bit hash of a client ID, so a collision bound a new request to that principal.

**Resolution.** The code that had this bug was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone), and its case was deleted. Every client now stops after a readmission, which is a known issue.
