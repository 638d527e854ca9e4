# 355. The promises of release 0.3.0, and their check

A model tester who wrote none of the code listed what the brief, [guarantees.md](../../docs/reference/guarantees.md) and the API reference promise, and compared that with `experiments/promisecheck`.
The checker had no request that cluster version 3 added, no addition and no standby. [experiments/README.md](../../experiments/README.md#promise-check) has the command.

## What `faultrun` checks

The checker takes the exported ledger as the one true order. It evaluates each request again on the state before its record, and each read on the state at its `read_at`. New checks are in bold.

| Promise | Check |
|---|---|
| P1, durability | Each acknowledged write has its record, under its ID. **So has each acknowledged change of the rules or of retention** |
| P2, no trace | A refused write has no record, nor has one whose attempts were all `not_submitted`. Each record equals a request, and each read equals the records |
| P3, identical replicas | One root for each version, **also on the standby**. Equal chunks and snapshot manifests, and a final scan of each node |
| P4, linearizable and session reads | A write or a default read follows all earlier answers. A session read includes its token. An isolated node answers neither a write nor a default read |
| F1, F2 | A version has one term, a term one leader, and an ID one request. The files are equal |
| Exactly once | One record for each chosen ID, **session and `Idempotency-Key`, also if the attempts differ between `PUT` and a transaction**. Only other content conflicts, **and it always does. Each retry gets the same refusal** |
| Order | The lines of a stream execute in order. **So do concurrent requests with `after`, and only a higher number supersedes one** |
| Conditions | Those of a record held, **also on prefixes**. A refusal had its cause in a state during the request |
| **Detailed refusals** | The code and the list of failures are those of one such state, without the values that the principal may not read |
| **Rules, `create`** | No record violates the rules of its time, which change every few seconds. The right `create` replaces no value |
| **Counters** | A record has the sum, within its bounds, and each response has the record's sums |
| **Retention** | No key is removed early or without a policy, which is set, shortened, lengthened and removed. A cut counts its keys. Reads, conditions, additions and `create` see an expired key as absent, and histories and earlier versions keep it |
| **Delete by prefix** | It removes no key that follows `through` or that a rule protects, and a completed one leaves no earlier key |
| History, scans | Histories and `as_of` equal the records, **also with a time, and with `reverse`, `end_before`, `start_after`, `keys_only` and `count_only`** |
| Watch | No gap or duplicate across nodes, **also with several prefixes, a partition and a cursor** |
| Receipts, final status | A receipt verifies under a majority's keys. `committed` and `invalid` agree with the ledger |
| Access, revocation | A new credential works at once, a read outside the grants fails, and nothing succeeds after a revocation |
| Record times | They never decrease, and lie between the request and its answer |
| **Standby** | It decides no write. Its reads, watches, statuses, receipts and revocations follow the rules above |
| **Failover, old requests, old records** | After the cluster has stopped, the standby is promoted. It has every acknowledged write and revocation, with its status, receipt and history, and executes none of 5,000 old requests |
| Rolling upgrade | With `-old-binary`, all of these except the standby. The new requests begin after the finalize step |
| Service | Every node is ready within a minute of each fault, and serves at the end |

The faults were already complete: kills, shutdowns, pauses, full, partial and one-way cuts, slow links, an old disk, empty disks of a site, and the cut or reboot of a site. **The standby is now killed too.**

## What it does not check

| Promises | Where they are checked |
|---|---|
| Backup and recovery | `promisecheck restored`, which the checker's own test runs after a restore, without load |
| Membership, last copy, pruning under a failing archive, authentic records, tamper evidence, trust, fencing, a planned switch and a failover under load | The tests that guarantees.md names |
| Outbox, discovery and import | The conformance tests. The recorder uses no shipped client |
| Loss of unsynced writes, damaged and full disks, clock jumps | The simulator and the fault cases. A reboot in `faultrun` keeps the page cache |
| The 24 hours of an `Idempotency-Key`, and the expiry of old clients | The simulator |
| That a key expires in time | Only that some cut occurs |

## The checker can fail

Its test alters a real history for each of its rules, and fails if a rule has no such violation. One build also had four planted defects, and a run of 30 s reported each:

| Defect | Violations |
|---|---|
| A delete by prefix ignores `through` | 55 of 265 deletes |
| Keys expire a tenth early | 82 of 667 expiries |
| The index of prefixes keeps expired keys | 33 of 326 conditions |
| A `PUT` ignores its `Idempotency-Key` | 54 duplicate records |

## Runs

All ran on a shared machine of 32 cores with a load average of 50 to 200. **None reached 30,000 handoffs a second**, and a comparison of the old and the new recorder's cost did not complete.

| Commit | Variant | Achieved of offered | Result |
|---|---|---|---|
| c0ba7793 | Default, before the failover was added | 900 of 30,000 | No violation, but only 12 faults fitted |
| c0ba7793 | Upgrade from 0.2.0 | 980 of 1,000 | The finalize step was refused beside a lagging member. `faultrun` now repeats it |
| c10648a6 | Upgrade from 0.2.0 | 960 of 1,000 | The checker rejected three session IDs with an index, just after the upgrade record. Each had executed once. The format's description was too narrow, and both were corrected |
| 0827b11a | Default | 1,490 of 1,500 | [A panic after the failover](../bugs/retry_with_prefix_condition_panics_after_restore.md) |
| c15e79f0 with that fix | Default | 3,840 of 30,000 | Passed, with 18 faults and 63,520 recorded acknowledgements |
| 774217e1 | Upgrade from 0.2.0 | 1,000 offered | [An ordered request followed a higher number](../bugs/ordered_request_follows_higher_number_before_finalizing.md). That is open, and the checker counts such records as "not judged" |
| de6eb05d | Default | 4,350 of 30,000 | **Failed**: a killed follower was still 217 log entries behind after a minute. No answer was wrong |
| 1ea27a23 | Default, `-seed 694976` | 16,660 of 30,000 | **Failed** at the ninth fault: two wiped nodes needed 70 s for 2 GiB, and so missed the final scan too. They copied 10 MiB/s under the load, and up to 91 MiB/s after it. No answer was wrong, and the failover passed. Whether the host or the product limits that rate is not known |

A wiped node took 13 to 56 s to become ready in the other runs. In the two logs that were read, most of that was the log's replay over a link of 10 ms.
The retry of a request with a prefix condition in a restored ledger reads every later record, so the failover repeats only such requests of the last 300,000 versions.

## Scratch scripts

| Subject | Test | Result |
|---|---|---|
| HTTP | 60 kinds of framing, each followed by a second request; a transaction split, and a put truncated, at every byte; stalled requests; 32,500 aborted connections | No body ran as a request, no truncated write committed, and stalled requests ended after 30 s |
| Credentials | 11,500 pipelined requests with five credentials on shared connections, directly and through nginx and HAProxy; grants that change under open connections | Each status and value was the expected one |
| Buffers | 3,500 writes whose clients timed out or reset while nodes were paused; slow readers and watchers of values up to 1 MiB | No mixed content and no gap |
| Fuzzers | `FuzzReadRequest`, `FuzzDecodeTransaction`, `FuzzDecodeKeys` and `FuzzParseQuery`, for 2 minutes each. The first three compare with the standard library | 1.4 million inputs passed |
| Retention, rules and deletes by prefix | Wipes, replacements, restores, recoveries, switches and failovers in random order, with and without an archive, also with nested prefixes of removed policies. After each, earlier versions, histories, `audit get` and `audit replay` were compared with a model | Six seeds had no wrong answer |
| Late fixes | 96 paused runs of `audit get` on a growing ledger; three runs of the case of two copies; 150 races of a rule with an overlapping policy | Passed |
| Several standbys | Switches, failovers, removals and concurrent commands over five ledgers | [One needless refusal](../bugs/restored_ledger_keeps_old_standby.md) |
| The final fence | Over 30 switches that raced with cancellations and second runs, while commands and nodes were killed or paused | No acknowledged write was lost |
| Finalizing | 288,000 outbox rows of 0.2.0, five kills during and after the step, and retries under two principals | Equal outcomes, sum and manifests |
| Fingerprint files | Stale, foreign, altered, truncated and exchanged files, under conditions on values | No wrong decision |
| Rebuilds | Four wipes at 1.1 million keys, three with a further kill during the copy | Ready and equal each time |

**Wrong guess:** that the Python verifier's errors on a running node's directory were a fault. It requires a directory that does not change, and it accepted a copy.
