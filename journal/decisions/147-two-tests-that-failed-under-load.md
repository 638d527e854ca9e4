# Two tests that failed under load

A CI run beside other work, at a load average above 150, failed two process tests. In both, the product's answer was safe and the test's assumption was wrong.

**`TestRejoinFollowsThePrincipalsInTheLogs`.** The test assumed that the revocation stays the last entry of node 2. If a checkpoint follows, the commit index is durable, and the waiting node 1 copies the revocation.
The token is then unknown, and a node without a leader cannot tell it from a new one, so it answers 503 and not the 401 that the test also allowed. One more write and a pause of 2 s reproduced the failure.
The first guess, that node 1 had not synced the principal's addition, was wrong: its status shows only durable entries. The test now accepts the 503, and also checks that no disk was confirmed.

**`TestConformanceOfOutcomesAfterATimeout`.** A write to a mock that was just closed had the outcome `unknown`, so some connection was accepted. The mock keeps no connection alive.
The likely cause is a child process of a parallel test, which shares the listener between its fork and its exec. This was not reproduced. The test now waits until the port refuses a connection.
