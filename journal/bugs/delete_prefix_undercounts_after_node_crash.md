# delete-prefix reports fewer keys than it deleted after a node's crash (open)

Case: `delete_prefix_undercounts_after_node_crash`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. The follower that serves `delete-prefix` is killed and restarted during the command.

**Promise:** the command's help ("print how many") and CLIENT-2 (the reported outcome covers every attempt). docs/reference/retention.md states the limit for the clients' sum.

**Observed:** exit status 0 with "deleted 94500 keys", although all 100,000 are deleted (3 of 3 runs). The control passes, and so did one run with pauses of 1 s.

**Cause:** client/retention.go:113 adds only the counts of the responses that it received, and internal/cli/clientcmd/delete_prefix.go:55 prints that as exact.

**Elsewhere:** by the manual, the Python, Java and TypeScript clients.

**Fix hint:** count the keys as of `through` first, or print "at least" after an attempt with an unknown outcome.
