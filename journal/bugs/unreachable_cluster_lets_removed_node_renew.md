# renew-certificate renewed a removed node while the cluster was unreachable

Case: `unreachable_cluster_lets_removed_node_renew`. Found by a model tester on release 0.3.0.

**How it showed.** The command exited with status 0, and with the output of a checked renewal.

**Cause.** It discarded the error of its query for the members.

**Fix.** It renews nothing unless the cluster answers within 10 s, or the operator gives `--skip-member-check`.

**Test.** The case.

**Cost.** A renewal while the cluster is down, or with outdated credentials in `admin/`, needs the flag.

**What remains.** Without any credential, the command renews and says that it did not ask. The manual advises deleting `admin/`, and a scheduled renewal that stopped for that reason would let all certificates expire.
