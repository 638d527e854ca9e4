# Independent promise check at the full rate

This continues [the earlier rounds](18-promise-check.md). The checking model had written no product code; it then wrote [the accept queue](114-the-accept-queue.md). **No node of this release lost an acknowledged write or gave a wrong answer.**
One fault of availability was fixed, and the archive missed its lag limit.

## Method

Five servers, a generator, and a recorder with SeaweedFS ran on separate 8-core machines, with TLS, the default chunk size and snapshot interval, `--local-retention 0` and, except with 0.1.0's configuration, a `tombstone_limit` of 2,000.
Each node had 400 MB of page cache for 5 to 7 million keys, which are about 1 GB. A power loss drops unsynced writes, and the script then removes the sync marker.

    ledgerkv bench --credentials DIR --keys 5000000 --event-keys 2000000 --distribution uniform --drain-timeout 60s

That offered 30,000 tx/s with its own checks. The recorder and its checker are a new Go program outside the repository, with only the standard library. It logs every attempt of 32 writers, 16 readers, two streams, three watchers,
four loops that create and revoke principals, and polls of statuses and receipts. `audit export` of the archive is its model.

| Promise | Rule |
|---|---|
| P1 | An acknowledged write is in the export under its ID, and in every node's final scan |
| P2 | No refused or `not_submitted` write is in the export; every record was sent; every get, multi-get and scan equals the export at `read_at` |
| P3 | A version has one root on all nodes; `audit compare` accepts all attestations; the last chunk and manifest are equal |
| P4, linearizability | Sessions never go back; writes and default reads follow all that was seen before; a minority answers neither |
| Conditions, exactly once, stream order | A condition held at the preceding version, and a refusal is justified in its interval; one record per request; expiry only beyond 1,024; consecutive lines |
| Final status | It agrees with the export, and never returns to `pending`; one request per ID, term per version and leader per term |
| History, `as_of`, watches | They equal the export, across expired tombstones and pruned chunks; every watcher reaches the end |
| Receipts, kept checkpoints | The audit path and a majority's signatures verify; each second's checkpoint extends the last |
| Revocation, rights | No record or state follows a revocation; requests fail at once, session reads after 5 s; a new credential works; no read outside the grant |
| Record times | They never decrease, and are within 0.5 s of the request's interval, also while a minority's clocks jump |
| Backup, restore, recovery | Acknowledged writes and revocations are kept; state, history, statuses and receipts equal the kept records; no old request executes |

Each of 33 alterations made its rule fail, in a rehearsal and in the records of d6a7b1b's power run and d49a143's network run. A build without the WAL's sync was not tried again.

| Scenario | Faults |
|---|---|
| Power | Power loss of the leader, of two nodes, and of all five (5 times); three losses during a rebuild; the last with one machine dead, and `ledgerkv rejoin` |
| Network | Six partitions, also one-way and partial; pauses, kills and SIGTERMs; clocks 1 h ahead and 2 minutes behind; 32 heavy clients; a wiped and an old disk at once; a backup |
| Upgrade | From 0.1.0, with one node going back; a wiped node of each release; power loss of all five, twice; finalizing; another wiped node |
| Recover | A backup; two nodes down, then power loss of all; `recover` from one current and one stale disk |
| Site | Power loss of all five, one machine dead, and `ledgerkv rejoin`, at cluster version 1 |

## The final build, 31d8111

Each run passed the checker, the audits and the checks of `bench`. The last chunks and manifests were compared by hash in the first three.

| Scenario | Committed by `bench` | Recorder: acknowledged; refused; gets; watch events | Commit gaps over 2 s |
|---|---|---|---|
| Power | 7.1 million | 85,793; 4,473; 60,186; 116,149 | 3.3 to 6.6 s after losses of all; 28 s with the dead machine; 3.0 s **unexplained** |
| Network | 7.7 million | 110,803; 6,078; 90,738; 152,824 | 3.8 s without a majority; 8.8 s when the majority needed a node that had been down for 25 s |
| Upgrade | 8.6 million | 119,229; 8,021; 121,083; 161,103 | 3.2 and 2.3 s after the power losses |
| Recover | 2.8 million | 27,569; 1,651; 22,943; 38,300 | 41 s while the disks were copied |
| Site | 3.0 million | 43,756; 2,847; 40,935; 59,487 | 12 s until `rejoin`, which took 0.5 s |

In the power run, `rejoin` correctly refused: one node was still opening its WAL, which took 5.9 s, and another was rebuilding. The site scenario was added for that reason. Two restores and the recovery kept
31,329, 4,306 and 26,941 acknowledgements, and none of 15,044 old requests executed. After outages the terminals' backlog lasted for up to a minute, so the first three runs committed 26,400 to 29,000 a second.

## Earlier runs

| Commit | Scenario | Result |
|---|---|---|
| d6a7b1b, 23f3d62 | Power | Passed; `rejoin` took 0.3 s |
| d49a143, 37e238c | Network | Passed; the first also with restores of its backup and its archive |
| d49a143 | Upgrade | **Failed:** three committed IDs were `pending` or `unknown`, all on nodes of 0.1.0. This release fixes that. The checker now counts such answers of 0.1.0 separately. Finalizing was refused during a rebuild, so the script now retries it |
| ba7eadd | Upgrade, without power loss | **Failed:** the last wiped node took 104 s to rebuild, and the final scan waited only until 90 s. Its timeout rose from 60 to 180 s. The source's 8 GB disk filled, and it resumed after 1 s |
| 2a85eb9 | Upgrade | Passed, but slow rebuilds overlapped on three nodes, which is outside the fault model. Commits stopped for 35 s, and `bench` left requests unsent. The last wipe now needs a finalized cluster |
| ba7eadd, 0b61824 | Recover | Passed. In the first, the recorder had ended before the faults |
| 0b61824 | Paused followers, directly after the load | **Failed** eleven rules, because the export came from an archive that was 49 s behind. The script now waits for the archive. The run was not checked again |

Nobody else has reviewed these changes of the script and the checker.

## Findings

1. [Terminals never reconnected](114-the-accept-queue.md) to a saturated node. Fixed.
2. **The archive exceeds `max_lag`.** It was 49 s behind after a bulk load, and up to 34 s in the final power run, where one node's own view reached 83 s. The status reported it. The probable cause is that a node verifies, uploads and reads back one
   chunk at a time, which on these links is little faster than the ledger grows. In the final network run, the samples stayed within 12 s. Not fixed.
3. A backup copied records at 10 to 17 MB/s from an idle cluster, because it did one step at a time. 9da66b2 overlaps them. In the network scenario, 8.1 GiB took 572 s before, and 3.6 GiB took 149 s afterwards.
4. A rebuild waited over 65 s for the voters' hashes; c6be28f addresses that. Rebuilds copy 3 to 5 GiB for 1 GB of live state, and copy a newer base from its start after their source restarts. They took 104 to 137 s before, and 35 to 63 s with the final build on other machines.
5. Directly after a restore, 5 to 32% of the histories got 503 until the deletion index was rebuilt, as documented. The check did not wait for that.

## Not covered

Membership changes, imports, additions, reads by time, the outboxes and the Python client, damaged or forged files, slow disks, certificates, and an archive outage.
