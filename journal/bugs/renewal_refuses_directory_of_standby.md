# renew-certificate refused the directory of a standby

Case: `renewal_refuses_directory_of_standby`. Found by a model tester, as a regression of the fix of [a renewal without an answer](unreachable_cluster_lets_removed_node_renew.md).

**How it showed.** The command failed with "read trust file", since a standby has no `trust.json`. After a promotion, it failed if `LEDGERKV_CREDENTIALS` still named the predecessor's ledger.

**Cause.** Every error of the query for the members had become fatal, also where there was nobody to ask or another credential to ask with.

**Fix.** A standby's nodes cannot be removed, so the command does not ask. It tries `admin/` after the credentials of the environment, and treats those of another ledger as absent. It says when it did not ask.

**Test.** The case, and `TestRenewalWorksThroughAPromotion`.

**Cost.** With two credentials, a cluster that does not answer makes the command fail after 20 s in place of 10 s.
