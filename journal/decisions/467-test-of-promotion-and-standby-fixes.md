# Test of the fixes around a promotion and of a running standby

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

The build was commit 21877f99. Each find repeated, passes its control, and fails on release 0.3.0 too.

| Find | Class |
|---|---|
| promoted_node_trusts_old_disk_on_first_host | loss |
| first_host_of_moved_node_decides_second_promotion (same cause) | loss |
| switch_overlooks_damaged_chunk_header (its panic is new) | cluster stall |
| switch_overlooks_missing_table | cluster stall |
| repeated_switch_skips_verification | cluster stall |
| full_standby_keeps_local_retention | stall |

## What ran
- **Damage and switches.** 25 random runs of up to three successive switches, to standbys of one, three and five nodes, with and without an archive, some from a cluster of 0.3.0. Files of running and killed nodes were inverted, truncated or deleted.
  After each switch, a checker compared every key on every node, and repeated 150 requests by `Idempotency-Key`, with refusals among them. 18 passed. Seven ended in the two finds named `switch_overlooks_…`. None gave a wrong value or outcome. Six more were void through an error in my configuration. The load was sequential, and did not run during a switch.
- **Releases.** A standby of five nodes with two down was promoted after `set-key` and the removal of a second standby: under a cluster of 0.3.0, as a standby of 0.3.0, under a partly upgraded cluster, and with `--accept-loss`. The pending nodes joined, and the running old members answered 421.
- **Restores.** With the predecessor's `trust.json`, `restore` from the archive failed as documented, also with `--to` before the registration and with `--dry-run`. So did `recover` after a planned switch, or with the shared archive. The successor's file and `--ignore-successor` worked.
- **Admission under rules.** The case ruled_bulk_writes_starve_other_principals passed with a longest wait of 2.4 s, and a variant with 300 clients of 28 ruled puts with 1.9 s. Each ran once, and its load came from one Python process.

## Changed tests (read, not mutated)
- `newVersionReport`, and the fixtures of the crash test, the lag test and the key range tests: no expectation is weaker.
- `TestRuleChecksCountTowardTheCostOfARound`: commit 0c23a30b doubled its bound, and 19ab8c4f restored it.
- `TestSwitchFollowsTheRepairOfADamagedOpenChunk` is stricter about the result than the removed part of `TestUnsafePromotionsAreRefused`, but covers less. The step inspect now finds that damage, so the test no longer needs the check in `prepareState`, which is the only one under `--accept-loss`. No Go test names that check's message any more.

## Leads
- After `--accept-loss`, a backup from before the standby's registration, restored with the shared archive, exits 0. Its warning says that "an earlier restore" started the promoted successor. Seen once.
- `repeatInspection` waits without a bound for every pending node, so one slow disk may block a switch whose majority is ready. From reading.
- `refetchRecords` asks only the cluster, and not the archive. A node with a truncated open chunk may stay closed after the cluster's loss. From reading.
- The page timeout starts again at 2 s after each fast round, so on a link that is slow to every member each burst first discards one transfer for each endpoint. From reading.
- Not tried: lag and the choice of a member under link faults, a large request table, clock faults, power loss, and a concurrent load.
