# A backlog of prefix checks saturates the leader's loop and does not drain

Case: `prefix_wait_backlog_collapses_throughput`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use under load. Thousands of terminals send writes whose prefixes each need a scan: the prefix has no `/`, or its segment exceeds 512K keys.

**Promise:** CORE-15, BRIEF-S1, PREFIX-2 (docs/reference/api.md#conditions-on-a-prefix).

**Observed:** with three prefixes per write, 3,000 terminals committed 146 and 189 a second, against 7,165 and 3,803 with 64; about half got 504. The case failed 2 of 2 runs; the control passed 2 of 2. Single runs:
- Puts under one rule with 560,000 holds: 706 against 4,803.
- 4,000 terminals ran at 2,000 a second. After a burst of 3 s they stayed at 300 for the remaining 18 s, and writes without conditions waited seconds too. With cached prefixes the burst had no effect.

**Cause:** internal/replication/sequencer/prefixes.go:223. After every range load, `resumeWaitingJobs` searches the index for every waiting job, on the loop. It took 82% of the leader's profile. The rate thus falls as the backlog grows.

**Elsewhere:** a waiting request also holds the other terminals' requests of its forwarded message (`suspendForPrefix`). A job that needs another prefix goes to the end of the queue, so under a backlog many time out together.

**Fix:** Each prefix knows the submissions that wait for it, so a load searches nothing. Only that submission leaves its message, and one task loads up to 32 prefixes. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** The case.
