# The cost of the fixes since 0.3.0 for the main job

The fixes added work to the path of every write: a number for each unordered request, checks of the standby's tag and of a possible successor, the share of callers without a credential, and samples of the keys' ages.

Release 0.3.0 and commit e541349e ran alternately, three times each, on an idle 32 vCPU machine. The state was small. Every run passed its checks. Steal time was at most 0.1% in the first command, and 1.4% in the second.

| Command and figure | 0.3.0 | With the fixes |
|---|---|---|
| `bench --local --tls --rate 30000 --duration 30s`: p99, ms | 6.21, 5.15, 5.18 | 5.89, 4.99, 4.83 |
| The same: CPU per handoff over five nodes, µs | 299, 272, 275 | 287, 278, 271 |
| `bench --local --rate 0 --duration 15s`: commits a second | 98,762, 120,832, 125,014 | 131,816, 107,056, 126,269 |
| The same: CPU per handoff, µs | 144, 123, 125 | 128, 131, 131 |

The ranges overlap in each row, so these runs show neither a cost nor a gain. They are too short to show a cost of a few percent. The full size, rules, retention, a standby and the outboxes' two further syncs were not timed.

## What the order of the work cost

Each fix had a new model tester, as far as time allowed. Those testers found 31 bugs in or beside the fixes, of which 16 were regressions ([463](463-test-of-prefixes-and-restored-settings.md) to [468](468-test-of-client-stalls-and-moved-keys.md)).
The lookup of an `Idempotency-Key` under its credential's former holders gave new wrong answers twice, until [470](470-ownership-follows-the-ledgers-order.md) stated one rule for it.

These second fixes have had no tester: [430](430-a-standby-that-missed-a-new-key.md) to 437, 442, 445, 449, 450, 454 to 456, 470, 473 and 474.
A model reader found five of their changed tests less strict, and they are not yet restored:

- `TestCostOfOperationsGrowsLogarithmicallyWithAge` no longer bounds a default restore, which now reads the whole shared history.
- `TestKeyColumnNameInOrdinaryRowsIsData` no longer imports its table without `HeaderLine`.
- `TestDrillOfALostSite` passes `--confirm-never-served`, and does not check the refusal without it.
- The test of additions' answers ignores the new `read_at`.
- `TestBucketsOfTheEarlierReleaseKeepTheirAge` no longer has a first poll after 11 minutes.
