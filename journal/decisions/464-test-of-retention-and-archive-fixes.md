# Test of the fixes of groups 12 and 13

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

Ten finds; each repeats, and passes its control. Four cases need `LEDGERKV_TEST_RELEASE_0_3_0_BINARY`, a new variable that names release 0.3.0.

| Find | Class | In 0.3.0 |
|---|---|---|
| wrong_clock_after_upgrade_expires_keys_early | loss | Yes, more widely |
| audit_compare_accepts_chunk_of_one_voter | wrong answer | No |
| delete_prefix_response_omits_undecided_deletes | wrong answer | Yes |
| clock_error_in_two_steps_misdates_reads | wrong answer | Yes |
| audit_replay_accepts_start_beyond_end | wrong answer | Yes |
| versioned_bucket_blocks_removal_after_upgrade | stall | No |
| rolling_restarts_stop_retention | promise | No |
| upgrade_of_idle_ledger_restarts_key_ages | promise | No |
| second_upgrade_restarts_key_ages | promise | No |
| before_upgrade_extract_loses_last_writes | promise | It lacks the flag |

## What held

- Six runs of 45 s on three nodes, with three policies, about 40 writes a second, and kills and pauses of the leader. Four had clock jumps, and two switched nodes between this release and 0.3.0, on a ledger that 0.3.0 created. None of about 11,500 keys expired early or stayed; the latest was 7.8 s late. Reads by time were right or failed, except in one run, which led to the find about two steps.
- After each run, `replay`, `replay --from`, `verify`, `compare` and `restore` of both releases succeeded. The Python verifier ran after two, and passed.
- `delete-prefix` gave an exact count, "at least" or a failure in about 35 rounds with killed, stopped and paused nodes.
- SeaweedFS with 2,400 deleted increment names, and versioning enabled late, suspended early or suspended last: `restore` kept the last write, and `verify` passed. With versioning enabled late, the nodes had no alarm after about 30 s; pruning in that window was not tested.
- A ledger that shares its parent's archive removed a dead member. Its own restore from a backup replaced an altered chunk of the grandparent.
- `export`, `members`, `snapshots`, `verify`, `get` and `compare` refuse ranges beyond the end. `compare` finds a gap in a backup.

## The changed tests

These were read, not run, and no mutation was run.

| Test | Verdict |
|---|---|
| `TestComparisonNamesEachRangeThatAVoterHasNotAttested` | **Weaker.** The gaps move to `Implied`, and no assertion shows that the later attestation matches the records. That is the find about `compare` |
| `TestAuditCompareExcusesAStoppedVoterOnlyOnceItIsRemoved` | **Weaker**, by decision 387: a removal excuses a gap of any length |
| `TestCostOfOperationsGrowsLogarithmicallyWithAge` | **Weaker**, by decision 388, and only for the listed bytes of `restore`. The bound on the number of listings stays |
| `TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem` | Stricter for an old missing chunk and a recent altered one. It no longer has a missing recent chunk, or a missing chunk that the backup supplies; add both back |
| `TestH35ExpiredPutInTheSpeculativeLayer` | The same results are required, but on one node instead of three, and a fixed wait replaces `waitForCut`. Slightly narrower |
| `prefixdelete/backlog_test.go` | The same counts. The exact boundary is 6 s looser, and the fake has one clock, so the test no longer shows that ledger time is independent of the local clock |
| Mutation `cuts/key-expires-early` | The same edit, against a unit test. The simulator's check "P1: it removes key" has lost this mutation |
| The three other `cuts/` mutations, the two S3 mocks, the check of authors | As strict |
| The simulator's checker | Stricter |
| The conformance drivers | Stricter for the flag, but they no longer call the methods without `WithResult` |

## Leads

- The audit commands trust record times between two opposite jumps, where a node answers 409. Only decision 381 says so; not run.
- A leader measures the clocks every 10 s unless its own jumps, so it can record a jump late, or never if it dies first.
- A failed `delete-prefix` prints "stopped after N deleted keys" without "at least".
- Behind a proxy that replaces the header `Server`, the correction for SeaweedFS's empty directories is off, and a denied listing of versions is accepted. From the code.
- `compare --archive --to V` with V in the open chunk may print "ok" for versions that no voter has attested. From the code.
- A policy of 0.3.0 that still has its backlog starts all ages again at the upgrade. From the code.
- Not tested: removals with old disks or beyond 256 MiB, `member replace` with a versioned bucket, takeover waits, ages across a promotion, and high load.
