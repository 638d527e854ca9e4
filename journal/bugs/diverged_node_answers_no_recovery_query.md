# A diverged node, or a full disk without its reserve, answered no recovery query (K30)

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/diverged_node_answers_no_recovery_query.py`.

**How it showed.** With one diverged node, two reboots stopped writes although four disks of five were intact.

**Cause.** The diverged node ran no responder. On a full disk whose reserve was gone, the responder could not open the WAL, which replaces its manifest.

**Fix.** A diverged node answers from its WAL. A node that cannot write reads its WAL without changing it, and stores no registration. That equals the loss of its disk after each answer, so it reports a lost disk with its real log, and revokes its sync marker.

**Tests.** `tests/TestDivergedNodeAnswersRebootedPeers`, `tests/TestNodeWithFullDiskAndNoReserveAnswersRebootedPeers`, `TestNodeThatStoresNoRegistrationCountsAsLostAndQueriesItsPeers` and `rejoin/TestSearchWithClosedReplicasFindsNoViolation`. That search covers three nodes and two faults. One with three faults did not finish in 200 s.

**Cost.** A diverged node adds registrations to its WAL; its ledger and store stay unchanged. A node that answered without writing needs a recovery query when it resumes.
