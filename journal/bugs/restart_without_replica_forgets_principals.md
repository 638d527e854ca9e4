# A node without a replica forgot the principals

Case: `restart_without_replica_forgets_principals`. Found by a model tester.

**How it showed.** After a restart on a full disk or after its removal, a node refused valid tokens and accepted the revoked first admin.

**Cause.** Only an open replica or a peer filled the table.

**Fix.** The node saves the table as `principals.json` in its data directory. After a restart the copy authenticates status requests while it is newer than the live table, until the node is ready. It never enters the live table, because a forced rejoin can discard its transactions. A crash within the pause between two writes, 100 ms plus a second per MiB, loses the last change from the copy.

**Test.** `tests/TestRemovedNodeKeepsItsPrincipalsAndGetsNoCertificate`; only the case covers full disks.

**Cost.** A new file of format version 1, which earlier releases ignore, and up to 1 MiB/s of writes while principals change.

**A gap in the first fix.** On a machine with faster syncs, the test failed in 20 of 20 runs. A removal ended within the 100 ms pause, and the test killed the node as soon as it reported `removed`, as an operator may. A removed node never gets the table again, so it now saves it before it records or reports the removal. The test is unchanged.
