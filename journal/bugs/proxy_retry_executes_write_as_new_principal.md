# A write executed twice behind a proxy that repeats requests

Case `proxy_retry_executes_write_as_new_principal`. Found by a model tester. It was a regression of [continuing under a new principal](idle_client_stops_after_readmission.md) (cbfda686).

**How it showed.** An addition committed, its token passed to another principal, and HAProxy with `retry-on all-retryable-errors` repeated the request. The call succeeded, and the counter was 2.

**Cause.** The repetition got 401 with the outcome `not_submitted`. The client took that for the outcome of every delivery, and sent the request again as the new principal.

**Fix.** The change was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone), so a client never sends a request ID under a second name. It reports the outcome `unknown` for every refusal of its name.

**Test.** `tests/TestConformanceOfAProxyThatRepeatsAWriteAfterAChangeOfPrincipal`, and the mutation `outcomes/repeated-delivery-is-not-submitted`.

**Failed attempt.** In 8968c00f, the node looked the request IDs up under the former principal before it answered `not_submitted`. That [disclosed data](principal_mismatch_reveals_imported_value.md), and missed [other refusals](proxy_retry_during_revocation_unbinds_request_id.md) and deliveries in flight.

**Cost.** The outcome is `unknown` even if the write was new.
