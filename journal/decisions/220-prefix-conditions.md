# Conditions on a prefix, and rules

## Problem

A model reviewer scanned `hold/C/` and then released the container. The release committed after a concurrent hold in 91 of 200 races. A gate could also omit its condition
altogether. A rule that prevents this is checked for every handoff, so it must cost no read, however many holds were released.

## Options

The first three were rejected by reasoning, and none of them was built.

| Option | Why not |
|---|---|
| Scan the store in each prefetch, and reconcile the result with the speculative layer | It orders every memtable write and seeks every run, 30,000 times a second. The layer is a hash table, so it needs a second, ordered structure anyway. A slow prefetch that pins its keys cannot pin a prefix |
| A replicated counter key per prefix | A point lookup, but a new rule needs a backfill, and each hold costs a second write in the ledger |
| A cache of ranges in the store | It needs a hook in the apply stage, a lock, and still the reconciliation with the layer |
| **An index of ranges in the speculative state** | Chosen. A check is two searches at evaluation, under the rules of that moment. A rollback drops it with the rest. Its price is a cold start for each leader |

All rules are one system key that is replaced by compare-and-set. A request per rule would let a delayed removal undo a later addition, and a record kind would need its own path through snapshots and restores.

The right `create` marks its puts outside the request's content. Inside, a change of rights between two attempts would change the fingerprint, and answer `request_conflict` to a committed request.
Requiring an explicit `"exists": false` needs no format at all, but halves the writes of a transaction and makes every import state it.

## Measurements

Every run was on a shared 32-core host with a load average of 25 to 230, so none is a timing of the release. No run on an idle machine, and none at 30,000 a second, was made.

`bench --local --profile production --rate 10000 --start loaded`, alternately without and with `--hold-rule` (10,000 holds). Most runs were invalid, because of the host.

| Setup | Figure | Without | With the rule |
|---|---|---|---|
| 1,000,000 keys, 15 s | CPU per handoff, µs | 528, 459, 498 | 790, 591, 751 |
| | p50, ms | 2,146, 125, 69 | 2.8, 4,555, 3.7 |
| | Blocks per handoff for lookups | 2.19, 2.11, 2.13 | 2.16, 2.29, 2.18 |
| | Share of the leader's profile in the checks, the index and its loads | 0, 0.5, 0.2% | 1.7, 2.4, 1.4% |
| 200,000 keys in memory, 12 s | CPU per handoff, µs | 481, 468, 415 | 826, 387, 525 |
| | p50, ms | 3.7, 7.8, 16.3 | 1.0, 41.7, 4.7 |

Five of six pairs used more CPU with the rule. In four of those the run with the rule also had the far lower wait, and so smaller batches, which cost more per handoff. The totals therefore neither confirm nor
refute the target of 10%. The profiles put the rule at about 2% of the leader, and the followers run none of its code.

`go run ./experiments/holds` against `ledgerkv dev --nodes 3`, one client, single runs:

| Case | First request | Median |
|---|---|---|
| A put without a rule | | 0.43 to 0.62 ms |
| A prefix with 1,000,000 deleted keys | 450 ms | 0.41 ms |
| A put under a rule, 100,000 holds that were just written, beside 8,000 tx/s | 205 ms | 0.55 ms |
| 1,000 such puts | | 15 ms |
| A put under a rule, 2,000,000 holds, with pages of 2,048 keys | 8 to 25 ms | 1.2 ms |
| 1,000 such puts, each with its own load | | 530 to 550 ms |

## Wrong guesses

The cold start was expected to take a few milliseconds. With a leader kill every 3 s at 8,000 tx/s and 10,000 holds in the memtables, it took far longer:

| Read-ahead | What happened |
|---|---|
| Pages of 2,048 keys through the scan's index | A window above 1,024 keys makes a scan index whole memtables. The worst commit gap was 165 ms, against 48 ms without the rule |
| Pages of 16,384 keys, the same way | 317 ms |
| Windows of 1,024 keys | Ten pages, which competed for the scan lock with the loads of single prefixes: up to 1.4 s on a very busy host |
| One pass over the memtables for a page, without the lock | Chosen. Worst gaps of 21 and 78 ms, against 23 and 46 ms without the rule; p99 of 21 and 196 ms, against 17 and 30 ms |

The last row is too noisy to show that the cold start is now negligible. Followers could keep the index of the rules' segments, at the cost of that memory on every node.
