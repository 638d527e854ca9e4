# A node with a wrong clock gave a valid certificate a final 401

Case: `wrong_node_clock_stops_outbox`. Found by a model tester.

**How it showed.** With the clock of one follower two days off, an outbox stopped with `unauthenticated`, and some reads failed.

**Cause.** The local clock alone decided a verdict that clients take as final.

**Fix.** The refusal is 401 only if the majority's time, which record times already use, confirms it for the certificate or its CA. Otherwise it is 503, and the connection closes. No further request is accepted by this change.

**Test.** `httpapi/TestCertificateRefusalIsFinalOnlyAtTheMajorityTime`, mutations `trust/final-refusal-by-one-clock` and `trust/final-authority-refusal-by-one-clock`.

**Cost.** While a node knows no leader, an expired certificate gets 503, so its client fails only at its timeout.
