# 370. The final checks of release 0.3.0

Every check here ran on the product of commit 3389148f, after which only tests, scripts and documents changed. The machine is a 32 vCPU virtual one.
[350](350-the-checks-of-release-0.3.0.md) has the upgrade and the installations, and [365](365-figures-of-release-0.3.0.md) the measurements.

| Check | Result |
|---|---|
| `.ci/run` at c3ec29a5 | 3,602 passed and none failed, in 28 minutes, with the simulator's seeds beside it at idle priority |
| Seeds 1 to 100,000 of `TestRandomSchedules` | All passed. The other seeded tests ran only with their usual counts |
| Mutations | All 857 were killed |
| The 287 fault cases of CI | 276 passed. Of the 11 open ones, ten failed and `shared_link_queue_interrupts_commits` passed, as it usually does |
| The other 323 cases, beside the mutation checks and the race detector | 318 passed, none failed, and **five had no verdict** |
| [The promise check](355-promises-of-release-0.3.0.md), seed 40672, on the idle machine | Passed at 29,707 of 30,000 handoffs a second: 4.46 million handoffs, 21 faults, 130,017 recorded writes and a final failover. The longest time without a commit was 0.9 s. Its variant with an upgrade has never passed cleanly, and was not repeated |

## The soak failed one limit

`ledgerkv soak --duration 30m` committed 53.4 million handoffs under 600 leader faults, and every check of answers, records and replicas passed. The nodes' memory, descriptors and disk use stayed within their limits.
**It exited with status 1,** because the disk use of the soak's archive rose from 4,858 to 13,820 MiB, against a limit of 6,342. The soak had discarded only 46 of 343 chunks. Why is not established.

The p50 was 6.3 ms, the p99 848 ms and the longest commit gap 679 ms. The p99 of single minutes ranged from 47 to 5,767 ms, and the host withheld 4% of the CPU time.
The worst minute fell into the second quarter, so the limit on the growth of the p99 says little. The tests of the documents ran beside it for three minutes, on two cores at low priority.

## The cases without a verdict

`abandoned_scans_evict_running_scans`, `finished_scans_evict_running_scans`, `one_principal_takes_all_watch_slots` and `client_clock_behind_expires_new_writes` exceeded their 115 s,
and `changed_endpoint_prunes_beside_partial_copy` did not prune its chunks in time. The load average was above 100. All five also had no verdict in a run on c0ba7793 under such a load. All five then passed, unchanged, on the idle machine.

## A first run of CI that failed

It ran on 3389148f beside other work, and was stopped before its fault cases.

- `TestStandbyServesReadsAndKeepsIdenticalChunks` expected `not_submitted` from a command that retries until its deadline. With an attempt in flight at that moment, `unknown` is the right answer.
  The test now checks the outcome of one attempt, and that the key is unchanged. A second model judged that stricter for the node, and noted that the command's own output is no longer checked.
- `TestConformanceOfOutboxAfterALongOutage` reached its limit of three minutes while the mutation checks ran beside it, which they never do in CI. It is unchanged.

The setup of `failed_read_of_run_record_hides_missing_chunk` assumed that the flushes keep up with an import. It now waits for the snapshot that it needs.

## The wrong result that the release keeps

Until an upgrade is finalized, [a higher number does not supersede an ordered request](../bugs/ordered_request_follows_higher_number_before_finalizing.md). It was found shortly before the code was frozen.

| Option | Verdict |
|---|---|
| Refuse every ordered request below cluster version 3 | It is right, and removes code. But streams, imports and outboxes of the new clients are all ordered, so a script that runs `ledgerkv import` on an upgraded host would fail until the finalize step |
| The entry node reads the highest number first | The request can still be overtaken between that read and its commit |
| Refuse it, and let each shipped client send again without `after` | Programs that use HTTP would get the right answer, and the clients would keep the order of release 0.2.0. It changes three clients, which could not be tested in time. This is the one to build |
| Keep it as an open bug | Chosen, for lack of time. The README names it |
