# Prefix checks (4e9d7d3d) and the merge of discarded settings (4d31e3b4 to a8fa0cc5)

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

Tested at commit 246a672e, on a busy host.

## Finds

| Case | Class | In release 0.3.0 |
|---|---|---|
| `promotion_with_replaced_key_leaves_old_cluster_serving` | loss | Yes |
| `ruled_bulk_writes_starve_other_principals` | stall | No. It depends on timing, so one pass shows no fix |

## What held

- The core checker of release 0.3.0: 70 s, three nodes, 29 faults, 51 terms and 148,042 requests, with retention, deleted ranges and large transactions. No violation.
- Its own checker, three runs of 40 to 60 s: about 97,000 commits and 57,000 refusals, each compared with the ledger, including every listed failure.
  It uses up to 400 prefixes per transaction, streams, timeouts of 10 and 40 ms, deletes by prefix, changes of rules, a policy of 1 s, kills and pauses. One run had a segment larger than the cache.
  Its conditions on expiring keys name only prefixes that are never written. It was not tried against a faulty build.
- Retries of 13 refusals got identical lists on all three nodes after later puts, deletes, an expiry, the removal of the rule and the policy, a backup and a restart.
- A condition on a prefix took at most 0.2 s while 900,000 of its keys were being deleted. Release 0.3.0 answered 504.
- `restore --to` with a later rule, a renamed rule, removed and lengthened policies and moved pins, also to a version that 0.2.0 wrote. The settings were in force, and `audit replay` passed. A second restore into the first term succeeded too.
- A lossy promotion of three nodes, one of them down, kept an unsigned rule and a longer policy.

## The changed and removed tests

| Test | Verdict |
|---|---|
| `TestIndexAgreesWithASetOfKeys`, replaced by `TestCacheAndWindowsAgreeWithASetOfKeys` | **Less strict.** The exact check of the size is gone, and the new test compares the cache's own count with its limit. Three mutations of index.go pass the tests of both `keyrange` and `sequencer`: no subtraction in `removeKey`, and no subtraction or no addition for a range in `AddWindow`. The old test fails for each on the old code. The requirements that an added range is known, and that `HasAllKeys` excludes `Unknown`, are gone too. It is stricter on cuts and on loads in progress |
| `TestKeyScansListEachKeyOnce`, the reference store and `checkRandomSchedules` | Stricter: versions, rules, cuts and cancellations |
| `TestPrefixConditionsMatchSerialExecution` | Stricter overall. It no longer runs with the default limits |
| `requireDrained` | Allows any number of rounds with progress, instead of 100 in all. It still detects a stall, and now checks the waits |
| Mutation `load-before-cut-is-applied` | Coarser: it now disables every check of expiry, and no longer isolates a load that precedes the cut's application |
| Mutation `load-misses-cut` | Removed with its code. `prefix/window-keeps-expired-key` is its counterpart |
| Mutation `prefix/load-ignores-the-fence` | Removed. By reading, the reason in decision 375 is right |
| Commits 4d31e3b4 to a8fa0cc5 | They only add tests |

The mutations of the project were read, not run.

## Leads, from reading only

- Decision 390 says that a promotion needs one node of this release. Since 0b07ca22 the command refuses any node of 0.3.0, and the selection among reports is gone.
- The merge does not delete the pin key of a pin that it ends without a `restore-pin` principal. In one run, the certificate worked by its common name, and could be pinned and released.
- A window's capacity grows from 8 to 512 keys, but its reservation stays at 8. Long keys behind deleted ones could exceed `WaitBytes` by far more than the factor of ten in decision 375.
- `hasPacedBacklog` counts a whole bulk message until its last waiting submission ends. A slow prefix may thus delay other bulk requests, against api.md.
- `recover` merges a stale survivor's replaced entries. An old uncommitted write of the retention settings would remove every policy that was committed after it, and report that as removed "later".
- Not run: `recover`, a restore through a later snapshot, more than 32 merged rules, and links with a delay.
