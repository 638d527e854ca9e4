# A proxy's retry during a revocation let a write execute twice

Case `proxy_retry_during_revocation_unbinds_request_id`. Found by a model tester. No release had this bug.

**How it showed.** HAProxy repeated a committed addition after a revocation. After the readmission and another write, the program sent the same request ID again, and the counter was 2.

**Cause.** The repetition got 401 with the outcome `not_submitted`. Since cbfda686, a client bound no request ID after that outcome, so it sent the ID as the new principal.

**Fix.** That commit was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone).

**Test.** The case, and `tests/TestConformanceOfATokenThatIsReassignedBetweenWrites`.

**Cost.** An idle client stops after a readmission again.
