# 483. Test: the changes of a rebuild, and range verification

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

No loss and no wrong answer was seen. Four stalls were found. Each repeated, passes its control, and passes with the build before these changes, so each is a regression.

| Case | Class | Now | Before |
|---|---|---|---|
| catch_up_waits_for_dead_source_of_records | cluster stall | No commit for 31 to 42 s | 6 s |
| connection_resets_keep_rebuild_on_slow_source | stall | Not ready after 45 s; the fast peer is never asked | 5 s |
| rebuild_alternates_between_burstable_links | stall | Not ready after 75 s; 12 deletions of its downloads | 26 s |
| copy_of_old_chunks_keeps_slow_peer | stall | Incomplete after 40 s | 17 to 18 s |

The cases took 52 to 77 s on a busy machine.

## What held

- linkcheck, twice for 150 s, with frequent file copies: three nodes (37 faults, 76,351 records) and five nodes in three sites (18 faults, 55,225 records). The faults were drawn from resets, slow links, kills, pauses, and empty or old disks, and for five nodes also site faults and replacements. No violation.
- A rebuild under resets every 0.5 to 3 s, one run each: a base table of the source damaged during the copy; each old chunk damaged on one of the two peers; the latter with peers of 0.3.0. No key had a wrong transaction ID, and the old chunks were identical. With peers of 0.3.0 and one slow link the node was ready after 16 s.
- The voter, or the source, killed while the receiver's reads of the base were delayed, under load, once each: the node answered 503 until the peer returned, was ready 2 s later, and had each key's transaction ID.
- The cases rebuild_accepts_unconfirmed_files and unconfirmed_copy_returns_detected_forgery pass.
- `audit verify`: 260 commands gave the same output and exit status as the earlier build, and 161 of them had unsigned transactions in the tail. They covered `--from`, `--to`, `--resume` and `--child` on directories, archives and backups of a ledger and two successive restores. 31 more runs on a live node passed.
  Of 45 inverted bytes in archived chunks, 31 were refused. The other 14 were, by their paths, under the prefix of an earlier ledger, and both builds accept them; I did not check that the restored ledger had its own copy of each.

## Second reading of the changed tests

| Test | As strict as before? |
|---|---|
| TestCostOfOperationsGrowsLogarithmicallyWithAge | Slightly narrower. Background requests for snapshots after a start are no longer counted, so their growth with age would pass. The read at a fixed distance still tests age |
| Mutation standby-health/switch-ignores-damage | Yes, and the mutation is smaller. No longer does it show that the process test can fail |
| TestStreamWaitsForTheRateLimitBeyondItsTimeout | Yes |
| restarted_member_serves_before_asking_standby | Yes: no former failure becomes a pass. On a slow machine the bug can give a setup error, which is retried |
| repeated_promotion_drops_unsigned_revocation | **Weaker.** A build that only sometimes fails to save the revocation within 0.3 s is now retried until it passes. One that never saves it still fails |
| replaying_standby_accepts_replaced_succession_key | Yes |
| TestInterruptedDownloadResumesAtItsOffset | Yes |
| TestScrubRateRisesWithALargeStoreOrLedger | **One check is gone:** that the configured rate is a floor. That moved to applyPace, which no test calls |
| Mutation state-hash/lease-renewed-less-often-than-restarts | Looser: any failure of the subtest counts |
| Subtest "no fault", and the new parameters | Stricter, and unchanged |

## Leads

- A byte inverted in the newest prefetched delta, after its verification, ended the catch-up with "rebuild store: read table", since verifiedPaths still lists the file. The node became ready, and still had `catchup/` then. Seen once; my later attempts missed the prefetch. Check whether that directory is ever removed.
- From the code: an invalid file whose download spans a reset never reaches "received an invalid", because each attempt starts again with isRepeated false and each progress renews the wait. It needs a source that does not find its own damage.
- From the code: prefetched deltas are removed only if the prefetch itself meets a full disk, so they may take the space that store.Rebuild needs.
- Not run: low disk; a restart of the receiver during the prefetch; the deadline's rates and the scrub's pauses, which need a store of 30 GB or more.
