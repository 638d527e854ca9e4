# 186. A second reading of the tests that changed since 0.2.0

**Problem.** Replacing mechanisms deleted or rewrote many tests, and each replacement must be as strict as its predecessor. A model reader, which wrote none of that code or those tests,
read the removed and changed lines of every test, case and mutation since release 0.2.0 (61fc3961). No Python unit test lost a line.

The verdicts are **as strict**; **obsolete**, if the mechanism and the fault are both gone; **limit**, if docs/reference/guarantees.md states it and the journal has the reason;
**restored**, if it was weaker and the reader made it strict again; and **weaker**, if it still is.

| Changed tests | Replacement | Reason | Verdict |
|---|---|---|---|
| Build tags, test tiers, reserved ports, new fields and signatures, typed errors, mutation anchors | The same assertions; CI runs the full tier | Refactoring | As strict |
| Upgrade tests, simulated upgrades and cases with a binary of 0.1.0 or 0.2.0-dev; `TestUpgradeFromVersion2Release…` | The same faults from 0.2.0 | Those releases are refused | As strict |
| Tests and cases that had an old binary write their data | Stored fixtures and `upgrade migrate`. One case has no control | The same | As strict |
| Old backup jobs after the finalize step | The job is refused, and its location is unchanged and restorable | Every outdated job is refused | As strict |
| Copies and images of outboxes, reassigned tokens, replaced certificates | One execution, and now also the first result instead of a stop | Sessions | As strict |
| Copy checks with silent members; pins | Declared ranges and a random reference; tests of the promise itself | Held versions | As strict |
| Swapped and forged tables, manifest mismatch, Pebble halves of engine tests | store/file_hashes_test.go and the tests of `migrate` | Lists of hashes | As strict |
| Import layouts; `recover_accepts_erased_end_of_old_log` | The refusal, and then the result with the flag that it names | The product asks | As strict |
| Clock scenarios and alarms; `TestReopenedNodeKeepsTheAgreedTime` | Scenarios of intervals; the unchanged cases, which CI runs | Round-trip intervals | As strict |
| `--drain-timeout` of the soak test, `--allow-missing-attestations`, a wait of 2 s in the setup of `rebuilt_node_ignores_peers_in_archive_outage` | The same checks | No test asserts speed; `audit compare` became stricter; the setup had a race. Without the wait, that case also passed once with each binary | As strict |
| Claims, searches, request lookups and principal queries | None | Deleted with their headers | Obsolete |
| Membership proofs and the check of CAs at cluster version 1 | One test of an empty disk at version 1 | No node serves at version 1 | Obsolete |
| The live Pebble engine; the meter of link delays | None | Deleted | Obsolete |
| Fallbacks for peers and servers of 0.1.0 and 0.2.0-dev, including the second copy of altered frames | The refusal in both directions | Every remaining peer authenticates what it sends, and a lying node is outside the fault model | Obsolete |
| `old_disks_in_turn_lower_min_vote_position` | `old_disks_in_turn_keep_promises` | [Two histories leave the same bytes](166-old-disks-in-turn.md) | Limit |
| `restarted_leader_takes_slow_clock` | The record states its bound, and reads by time refuse | The right time is undecidable | Limit |
| `outbox_openings_add_permanent_rows` | One row per opening instead of 32 in all | [The cluster must recognize each opening](../bugs/outbox_openings_add_permanent_rows.md) | Limit |
| An image under another principal, whose entry a node before 0.2.0 executed | Only the stages with a node of 0.2.0 or later | That node left no claim | Limit |
| `client_ca_certificate_at_member_address_is_accepted`, and two deleted cases with a CA for clients in `ca.crt` | The finalize step is refused until the CA is moved | The new case removes the trigger. With the CA left in place, the deleted case gets a record from this build, as from 0.2.0. The reader added the limit to docs/reference/guarantees.md | Limit |
| `pause_equal_to_clock_error_backdates_first_time`: at most 0.5 s early. It was changed after it failed with 0.59 s | Within the stored bound, then a bound of 250 ms. The reader added a limit of 0.5 s beyond the clock's error of 1.1 s | [Nothing decides between two clocks](../bugs/pause_equal_to_clock_error_backdates_first_time.md) before the third voter connects | Limit |
| `TestRandomSchedulesKeepTheTimeRight`: 900 schedules, some with a limit of 350 ms on an early time. Its successor had 60, and any wide bound passed | 150 schedules for each set of faults, three sets with that limit, and a mutation | None | Restored |
| Tests that a leader gets a first time despite jitter or a late loop | `TestSlowRoundsReachAFirstTime` | None | Restored |
| `TestConformanceOfARetryWithRejectedHeaders`. Its mock now sends `part`, and CI did not check that field of a real server for a query, a large header or broken framing | `TestRejectionNamesThePartOfTheRequest`, and a mutation | None | Restored |
| Eight cases of outbox images. They sent with no old client before the finalize step, and one result counted for all | Every client at both cluster versions, and a result for each entry | None | Restored |
| The order of a backlog after a restore by 0.1.0. Its only defence, one stored entry per request, had no test | `TestConformanceOfTheOrderOfStoredEntries`, with a mock, and a mutation | None | Restored |
| `stalled_previous_voter_blocks_catch_up` and `outdated_round_trip_delays_refusals`, which were deleted | The same cases beside 0.2.0 | None | Restored |
| `TestParametersOfReleasedClusterVersionsNeverChange` ignored version 3 | It covers every version | None | Restored |
| The three other cases that pause a restarted leader. They lost their limits of 0.5 s and 1 s, and two store a bound of an hour, so a record an hour early passed | The checks of the bound, and those limits again | None | Restored |
| `TestProbeFindsAnyPathToAMember`, `TestMemberIsLostOnlyAfterContinuousUnreachableProbes` | Tests of one hop and of the timeout | The probe no longer follows two hops, and needs no majority. A member that counts as lost keeps its declared range, unless `--disk-lost` or `accept_loss_through` gives that up. No unit test checks that a reconnection restarts the timeout | Weaker |
| Four tests of the order of first terms | Two restores get different terms | [Random terms](168-restore-terms.md) are distinct only with high probability. The `*lower_term` cases can fail by chance, about once in 4,000 runs each | Weaker |

The restored tests pass on the unchanged product. No further reader has checked them.

## Closed cases against release 0.2.0

Of the 38 closed cases that still exist, 25 fail against 0.2.0 with the symptom of their bug. Those that import the Python client need that of 0.2.0 for this: with the present one they fail only with `upgrade_required`, which shows nothing.

Six pass against 0.2.0, because their bug needed an older release: `old_backup_job_after_finalize_prevents_old_restore`, `earlier_node_repeats_write_of_reassigned_credential`, `mixed_cluster_stalls_after_overload`,
`stalled_proofs_of_many_keys_exclude_members`, `earlier_node_removes_last_holder` and `earlier_replacement_discards_last_copy`. The refusal of those releases closed them, and they now guard the mixed cluster.

The other seven cannot show their bug with that binary. Five upgrade from it, and the two `*_repeats_unclaimed_outbox_entry` cases needed a node of 0.2.0-dev.

## Cases that CI omits

The reader compared all 363 lines of `tests/cases/covered_cases.txt` with the case's docstring and the named test, of which it read at least the first 1,300 characters. It corrected one name and deleted 38 lines,
whose test had another fault, only one of the case's commands or clients, only the classification of an error, or a stub in place of a mechanism that was just replaced.
Those 38 cases pass, and take 535 s in all on a loaded machine.

Many of the remaining tests check the decision that the fix changed in one package, and not the whole scenario. All cases must therefore still run before a release.
