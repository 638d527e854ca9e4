# Order, outcomes and succession after the fixes of groups 15, 16 and 22

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

## Finds

| Case | Class | In 0.3.0 |
|---|---|---|
| `former_holder_shadows_idempotency_key` | wrong answer | No |
| `own_statement_blocks_repeated_promotion` | cluster stall | No |
| `idempotency_key_repeats_in_ledger_without_history` | wrong answer | Yes |

Each failed in every run, and its control passes.

## What held


- **Order** (`order_load.py`): 60 s of ordered, unordered and repeated requests and streams, with 28 kills and pauses of the leader. 11,936 records, no violation. The same script reports 398 on release 0.3.0.
- **Moving credentials** (`credential_load.py`): two runs of 70 s with keyed additions and chained streams, 229 moves of the token, 346 lifted fences and 40 node faults. Nothing was repeated or reordered.
- **Planned switches** (`switch_load.py`): 31 runs under load, 15 of them with a random mix of this build and 0.3.0 as members. Commands were killed, interrupted, doubled or canceled, and nodes killed, paused or emptied.
  No confirmed write or retained refusal was lost. In one run the import could not follow; it had apparently sent no request before the fence, which is a documented limit.
- **Imports:** repeats with deleted, recreated, absent and escaped keys, additions, own IDs and refusals. Interrupted imports at cluster version 2 with nodes and clients of all three releases, across the finalize step. The counter was always exact.
  A new client repeating a large import on nodes of 0.3.0 exits with status 3, as decision 401 says.
- **Sessions in a ledger that 0.2.0 restored:** 24 requests kept their outcomes across the finalize step.
- **Mixed standbys:** six combinations of command, standby and cluster, and a stale lossy `promotion.json` of 0.3.0 after an upgrade, behave as decision 393 says.
- **Outdated nodes:** a member and a standby node, paused through a switch, served none of 26 queued requests. Reads by time on a standby were right. A stale `standby.json` copied back onto promoted nodes did no harm.

## Changed tests, as second reader

| Test | Verdict |
|---|---|
| Case `ordered_request_follows_higher_number_before_finalizing` | Same expectation, and it still fails on 0.3.0. It now passes only because request 1 is refused for its `after`, so it no longer tests order. The clients' fallback without `after` is outside it, as decision 402 accepts |
| Case `restore_merges_forged_row_into_session` | As strict; the checked request is unchanged |
| `TestOrderedRequestWaitsForItsPredecessor` | Stricter |
| `TestImportOmitsOnlyTheRowsThatANodeHasFound` | As strict about skipped rows. It no longer sets a deadline, so it does not reach the quartered deadline of `executeImportQuery` |
| `TestImportClientIDIsStable` | As strict; it dropped only the removed traits |
| `TestRepeatedImportReportsTheOutcomesThatExpired` | Stricter |
| `TestUpgradeRepeatsNoEntryOfAnOutbox` | Slightly weaker: its outbox omits `after` after the finalize step too, whereas a real one states it again. Ordered repeats of entries from before that step are no longer sent here |
| `TestUpgradeKeepsTheAnswersOfARestoredLedger` | As strict together with `TestRestoredLedgerServesNewSessionsBeforeTheFinalizeStep`, which has the refusal of an inherited session |
| `TestUnsafePromotionsAreRefused` | As strict. It compares `LastKeptID` and the genesis hash, and does not read the later write. `ErrNotHeld` is now asserted on the acceptor, not through a process |
| The changed mutations | They remove the same behaviour; read, not run |

The new fake methods and the added OpenAPI call were not read.

## Leads, from the code only

- Release 0.3.0 promotes one node, which goes down before a sibling polls it. After an upgrade the new command ignores `promotion.json`, and would decide a second genesis for the same ledger ID.
- `checkContinuation` takes every failure of `GetState`, also 401 and 403, for a cluster that is gone. After `standby remove` and a wrong confirmation, a planned command would complete a stale switch.
- "The promotion is incomplete; repeat this command, or run `standby cancel`" also follows a final fence, where `cancel` is refused.
- While a node's read of the former holders is in its backoff, each keyed request costs a linearizable read and a lookup per principal. Not measured with thousands of principals.
- `succession-key.json` keeps a key that a `force-rejoin` has discarded, so that node would refuse a valid statement.
- Not run: switches with an archive and pruning under load, random faults during `--accept-loss`, and the fallbacks of the Java and Python outboxes.
