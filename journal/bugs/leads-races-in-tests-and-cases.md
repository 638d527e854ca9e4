# Races in tests and cases that were found by reading

None of these was seen to fail. A model developer found them in the tests, mutations and required cases that were added after release 0.3.0.

| Test | Race | Change |
|---|---|---|
| Mutation `standby-health/switch-ignores-damage` | The promoted node's scrub starts after 1 s, and could repair the chunk before the process test read it | `TestPlannedSwitchIsRefusedUntilTheFilesAreIntact` kills it without a process. The process test remains |
| `TestStreamWaitsForTheRateLimitBeyondItsTimeout` | After a stall of 1 s at its start, the mock's limit ended before the client's timeout, and the mutation survived | The limit starts with the first request |
| `restarted_member_serves_before_asking_standby` | A member rightly serves after waiting 1 s for its standby, so a stall of 0.4 s failed the case | A first confirmation more than 1 s after the node's start gives no verdict |
| `repeated_promotion_drops_unsigned_revocation` | It failed if the standby had not received the revocation within 0.3 s | None. A retry of such an attempt was undone, because a second reader showed that it would hide a save that fails only at times |
| `replaying_standby_accepts_replaced_succession_key` | A chunk that was sealed between a listing and a read raised an exception, which is never repeated | It lists again |

The three cases still fail with release 0.3.0.

## Seen only under overload, and unchanged

At a load average of 150 to 200 on 32 cores, `TestDrillOfALostSite` reached its timeout of 3 minutes in 1 of 3 runs. Six further runs passed in 55 to 77 s, and pruned within seconds.
In one run of the 175 required cases in the directories 12 to 24, `closed_java_clients_keep_threads` and `delete_prefix_skips_keys_after_promotion` reached their timeouts. The others passed, and so did those two at a load average of 90, in under 40 s.

## Little margin

- `unauthenticated_bodies_exhaust_request_memory` allows a p90 of 100 ms, and measured 65 ms under that load.
- `hedges_fail_first_large_write_on_slow_link` needs 4.0 s of an attempt's 5 s.
- `prefix_wait_backlog_collapses_throughput` compares two rates that it measures 20 s apart, so other cases' load can change their ratio. It was 2.0, against a minimum of 1/3.
