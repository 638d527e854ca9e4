# Keeping the progress of prefix checks

## Problem

Model testers found nine ways in which conditions on a prefix and rules stall a healthy cluster (group 19 of the fault cases). Eight had one cause. A request was evaluated only when the leader's index held all of its
prefixes at once, but the index loaded them one at a time, and was emptied at 64 MiB, at 4,096 segments and at each cut. In addition, any unapplied cut blocked all loads, and each load searched every waiting request.
In the ninth, a rule's lookups cost the loop time that no budget counted.

## Options

Only the last was built. The others were rejected by reasoning, apart from a reviewer's prototype of the first.

| Option | Why not |
|---|---|
| On overflow, copy the ranges that waiting requests need into a new index | The prototype passed the seeded test. But the copy runs on the loop, and one transaction under 32 rules needs 32,000 ranges |
| Pin ranges, and evict the others with a hand that sweeps the keys | Prefixes nest, and a pin of `hold/` must protect its first keys only. The sweep needs a second cursor over the pins |
| Generations of the index, each kept until its waiting requests end | One slow request keeps every later generation, and each lookup and write passes all of them |
| Stop loading at the limit, let the waiting requests finish, then reset | A prefix with a million deleted keys blocks every other one |
| **A window for each missed prefix, apart from the cache** | Chosen. The cache may forget anything at any time, and needs to know nothing of the requests |

## The mechanism

- **Windows.** A `keyrange.Window` holds the first keys of one prefix with their versions, and follows the speculative writes. If it has too many, it gives up the highest, so no load is repeated. It lasts until the requests that missed the prefix are evaluated.
- **One submission waits.** It is split from its forwarded message. All its missing prefixes are queued at once, including those of its next stream lines. Each prefix knows its waits, so a load costs the same under any backlog.
  The unapplied writes are passed once for all loads of a round, and no longer once for each load.
- **Cuts.** Each key has its version, and a lookup compares that with the cuts. A cut therefore discards nothing and blocks no load.
- **One lookup.** `checkPrefixes` returns the first failed check, and the evaluation uses that result. No later code can take an unknown prefix for an absent one. Each lookup costs 128 in the round's account. A bulk request's last pass also counts for the governor, and the entry node admits by the same cost.
- **Memory.** The waits of each priority may reserve 8 MiB. One may exceed that, and the others then wait in order. The reservation assumes keys that are little longer than their prefix, so keys of 1 KiB under short prefixes can take ten times as much.
- **The cache.** Read-ahead stops at 48 MiB over all segments, and starts only at a segment's eighth miss. A segment evicts another only after as many misses as that one has keys, so the reloaded keys are proportional to the misses.
  Single prefixes have their own 8 MiB, since they would otherwise push a full read-ahead over the limit every few seconds.

All limits are fields of `PrefixLimits`, and the seeded test draws small ones, with rules, cuts and cancellations.

## Results

Single runs of the cases on eight shared cores of a host with a load average of about 60, so none is a timing of the release.

| Case | Release 0.3.0 | Now |
|---|---|---|
| Eight transactions of 1,000 ruled puts, two segments of 600,000 keys | None in 60 s, and three elections | 0.8 s |
| Twelve transactions of 500 prefixes, each in its own segment | Two in 60 s, and two elections | 0.2 s |
| 999 conditions beside small handoffs | 504 three times | 0.09 s |
| The same on two large segments, and the handoffs beside it | 504 twice, 2,670 a second | 0.06 s, 32,000 a second |
| Commits a second from 3,000 terminals, against 64 | 194 against 2,644 | 8,165 against 9,405 |
| 1,000 puts under six rules beside a policy of 5 s | 504 after 10 s | 0.1 to 0.2 s |
| Processor time of a put under two rules of 450,000 keys, against a plain put | 7.8 against 2.1 ms | 2.0 against 1.6 ms |
| A ruled put beside four policies, at a round trip of 300 ms | 504 three times | 0.3 s |

`BenchmarkSequencer` has no prefixes. With 64 requests per message, in three alternating pairs on that host, the loop took 2,070, 2,017 and 1,821 ns per handoff before, and 2,077, 2,195 and 1,651 after. It allocates 26 bytes more.

## Cost

- Segments that do not fit together share the cache, and the rest costs one short scan per new prefix. The manual used to give a limit per segment, which two segments already broke.
- Under a limited bulk budget, writes under rules are paced by their lookups too. Under 32 rules, a transaction of 1,000 puts counts as much as nine without rules.
- A transaction is evaluated in one step. At the limits that is 32,000 lookups, for which small writes wait. This was not timed.

## What failed

- The first version charged 256 per lookup on the leader only, and for every pass. A model tester showed that the leader's queue then held 17 s of admitted work ([the bug](../bugs/ruled_bulk_writes_starve_other_principals.md)).
  The same tester found that the new test of the cache had lost the exact check of its size, that a window kept up to 512 keys after deleted ones, and that a waiting submission counted as a paced backlog. All are corrected.
- The seeded test did not notice when a page or a released window missed a later write: with small limits it seldom reaches a page. Both mutations survived until `TestLoadInProgressSeesALaterHold` scripted them.
- On the busy host, `rule_checks_escape_bulk_pacing` also passed on release 0.3.0, because under one bulk transaction a second got through. `TestRuleChecksCountTowardTheCostOfARound` counts instead of timing.
- The mutation `prefix/load-ignores-the-fence` survived and was removed. A completion now holds the speculation that started it, so after a rollback it can change only the dropped one, and the fence check merely saves that work.
