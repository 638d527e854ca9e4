# A write executed twice behind a proxy that repeats requests

Case `proxy_retry_executes_write_as_new_principal`. Found by a model tester. It was a regression of [continuing under a new principal](bug-idle_client_stops_after_readmission.md) (cbfda686).

**How it showed.** An addition committed, its token passed to another principal, and HAProxy with `retry-on all-retryable-errors` repeated the request. The call succeeded, and the counter was 2.

**Cause.** The repetition got 401 with the outcome `not_submitted`. The client took that for the outcome of every delivery, and sent the request again as the new principal.

**Fix.** Before a node refuses the `Ledger-Principal` of a write, it makes a linearizable read and looks up the request IDs of the message under that principal. If one has an outcome or a claim, or the node cannot tell, the 401 has the outcome `unknown`, and the client keeps the IDs with the former principal. The leader orders no request of a principal after the change of its record, so a delivery that is still in flight cannot commit after the lookup.

The node looks only if the credential has belonged to that principal, because [a request ID can disclose data](bug-match_principals_reveals_imported_value.md). With any other credential, no delivery of the message can have executed as that principal.

**Test.** `tests/TestConformanceOfAProxyThatRepeatsAWriteAfterAChangeOfPrincipal` and `TestPrincipalMismatchSearchesOnlyAFormerHolderOfTheCredential`. The mutations are `outcomes/repeated-delivery-is-not-submitted` and `mismatch-discloses-request-ids`.

**Cost.** Such a refusal reads the body and the principal's history. Its outcome is `unknown` even for a new request if that history is unavailable, or if a stream is chunked or exceeds 8 MiB.

**Limits.** These follow from the code, and were not reproduced. Each needs a proxy that repeats writes.

- A repetition that gets any other refusal, such as the 401 between a revocation and the readmission, still reports `not_submitted`. If another write then moves the client to the new principal, and the program sends the request again, it executes again.
- `--pin-cert` leaves the former principal's record unchanged. If the certificate is the proxy's own, a first delivery that is not yet committed can commit after the lookup.
