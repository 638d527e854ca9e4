# An outbox that was never copied stopped with `outbox_copied`

Case `readmission_reports_uncopied_outbox_as_copied`. Found by a model tester. It was a regression of [continuing under a new principal](idle_client_stops_after_readmission.md) (cbfda686).

**How it showed.** The principal was revoked while an entry was being sent. The entry had not executed, but the outbox reported that another copy had been used.

**Cause.** The node claimed the request ID for the former principal, and then refused the write as `not_submitted`. The outbox sent the entry as the new principal, and conflicted with its own claim.

**Fix.** The change was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone). The outbox keeps the batch with the former principal, and stops with `unauthenticated` and then `principal_changed`.

**Test.** The case, and `tests/TestConformanceOfATokenThatIsReassignedBetweenWrites`.

**Cost.** The entry has to be abandoned after a revocation.
