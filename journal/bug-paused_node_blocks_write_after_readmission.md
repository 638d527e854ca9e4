# A paused node blocked the first write after a readmission

Case `paused_node_blocks_write_after_readmission`. A model tester reported it as a lead, and a model developer reproduced it. It was a regression of [continuing under a new principal](bug-idle_client_stops_after_readmission.md) (cbfda686).

**How it showed.** With a paused leader, the first write or flush after a change of principal reached its timeout.

**Cause.** A call that was refused for its principal waited for all of its hedged attempts, including one whose TLS handshake with the paused node could not end.

**Fix.** Both clients cancel the attempts that are still connecting. Those have sent nothing, so the request can pass to the new principal.

**Test.** `tests/TestConformanceOfAPausedNodeAfterAChangeOfPrincipal`.

**Limits.** An attempt that was sent to the paused node on an existing connection is still awaited until its timeout. The write then has the outcome `unknown`, and an outbox stops with `principal_changed`.
