# A delayed body outlasted a revocation

Case: `revoked_token_reads_with_delayed_body`. Found by a model tester.

**How it showed.** A cut-off node answered a session read 20 s after the token was revoked.

**Cause.** The age of the principals was checked only before the body and every wait.

**Fix.** The age is checked again after every read, and the node asks the leader if it exceeds 5 s.

**Test.** `httpapi/TestDelayedReadOfAnIsolatedNodeIsRefused`.

**Cost.** A long local read, such as a profile, gets 503 if its node lost the leader meanwhile.
