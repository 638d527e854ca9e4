# Requests without a credential held the request memory

Case: `unauthenticated_bodies_exhaust_request_memory`. Found by a model tester on release 0.3.0.

**How it showed.** 300 incomplete bodies of `PUT /v1/succession` cut an authenticated client from about 1,050 to 10 requests a second, and got every slow write disconnected.

**Cause.** The route read 64 KiB before any signature check, and reserved 256 KiB of shared memory for it.

**Fix.** A statement has less than 4 KiB, which needs no reservation. Its bytes count toward [the anonymous share](../decisions/411-the-anonymous-share.md).

**Test.** `httpapi/TestNoRouteWithoutACredentialReservesMemory`, mutation `guards/statement-reserves-memory`. The case now has a p90 of 3 ms.

**Cost.** A statement holds 14 addresses of the greatest length, or about 100 ordinary ones.
