# renew-certificate silently renews a removed node while the cluster is unreachable (open)

Case: `unreachable_cluster_lets_removed_node_renew`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** one ordinary fault. A node is removed with `--credentials`, so the operator's cluster directory has no record of it. `renew-certificate` runs there while the cluster does not answer.

**Promise:** MEMBER-5 and docs/operations/security.md#certificates ("refuses a removed node"), which also says how the command learns of a removal.

**Observed:** exit status 0 and a new certificate, with the same output as a checked renewal (3 of 3 runs). The control, with a reachable cluster, is refused. By the manual, curl and proxies trust that certificate.

**Cause:** internal/cli/operatorcmd/certificate.go:120 discards the error of `queryMembers`.

**Elsewhere:** by the code, missing or revoked credentials in `admin/` disable the check too.

**Fix hint:** print a warning, or require a flag for a renewal without the cluster.
