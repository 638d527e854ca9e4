# A paused node blocked the first write after a readmission

A model tester reported it as a lead, and a model developer reproduced it. It was a regression of [continuing under a new principal](idle_client_stops_after_readmission.md) (cbfda686).

**How it showed.** With a paused leader, the first write or flush after a change of principal reached its timeout.

**Cause.** A call that was refused for its principal waited for all of its hedged attempts, including one whose TLS handshake with the paused node could not end.

**Resolution.** The code that had this bug was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone), and its case was deleted. Every client now stops after a readmission, which is a known issue.
