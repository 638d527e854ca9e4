# nginx repeated a write whose key normalizes to /readyz

Case: `nginx_repeats_write_of_key_normalized_to_readyz`. Found by a model tester.

**How it showed.** A PUT of the key `../../readyz` without a request ID committed twice after a lost response.

**Cause.** nginx selects a location by the normalized path, and the location of `/readyz` repeated every idempotent method.

**Fix.** That location passes every method but GET and HEAD to one that repeats nothing.

**Test.** `tests/TestDeployedProxiesReportALostResponseAsUnknown`, which fails with the previous file.

**Cost.** None.
