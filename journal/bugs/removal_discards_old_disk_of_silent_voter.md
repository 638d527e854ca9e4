# The removal of a silent voter discards a chunk's last copy on its old disk (open)

Case: `removal_discards_old_disk_of_silent_voter`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several faults. A voter starts from an old disk with a chunk that all nodes have pruned, reaches no peer, and stops. The archived copy is damaged. Then `member remove`, without `--disk-lost`.

**Promise:** MEMBER-3 and STORE-13. docs/reference/guarantees.md (Last copy) states the limit, and docs/operations/membership.md does not.

**Observed:** the removal exits 0 and advises deleting the only intact file (3 of 3 runs). The control, in which the voter reaches its peers, is refused. An earlier version damaged the archive sooner: the nodes raised an alarm, and the removal still succeeded in one of two runs.

**Cause:** internal/replication/membership/held_versions.go:52 trusts the declaration of the newer disk, so internal/server/copies/removal.go:99 checks only that range.

**Elsewhere:** by the code, replacements and rebuilds beside that member.

**Fix hint:** require `--disk-lost` for an unreachable member while the archive has an alarm. Tell the operator to keep the data of a member that did not answer.
