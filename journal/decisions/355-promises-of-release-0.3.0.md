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
