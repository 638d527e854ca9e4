# A removed node got a new certificate

Case: `renew_certificate_of_removed_node`. Found by a model tester.

**How it showed.** `renew-certificate` exited 0 for a node that `member remove` had removed.

**Cause.** It read only that node's configuration.

**Fix.** Member commands record a removal as `node-ID.removed` in the cluster directory. The renewal first asks the cluster, and also uses the nodes' own `removed` and `members.json`. Writing `removed` into the node's directory would have stopped a node that the cluster still needs. A removal that no file shows goes unnoticed while the cluster cannot be asked, because a renewal must work then.

**Test.** `tests/TestRemovedNodeKeepsItsPrincipalsAndGetsNoCertificate`, `provision/TestRecordMembersMarksRemovedNodes`.

**Cost.** A renewal waits up to 2 s for a cluster that is down.
