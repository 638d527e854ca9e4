# Restore terms are random

## The problem

A restored ledger must not issue an ID that its parent or another restore of the same source has issued, and it should call those IDs `invalid`.
Release 0.2.0 ordered restores by the clock, and a node could only call a *lower* term invalid. Wrong clocks broke the order, and
[three rules](../bugs/recovery_after_future_write_has_lower_term.md) to repair it failed.

## Options

| Option | Result |
|---|---|
| A better function of the clock and the source's times | Shown impossible in that bug's entry |
| A mark in the source | The source may be read-only, or a copy |
| A random first term, and a fixed range of 2^28 terms for each ledger | The review's design. Existing ledgers need their range in the upgrade record, in the store's state and in both verifiers, and a ledger that uses up its range must stop |
| **A random first term, and a range that ends 2^28 above the ledger's present term** | Chosen. The same answers, with no stored state and no format change, for existing ledgers too |

`ledger.DrawFirstTerm` and `Genesis.GetTermLimit` are the whole rule. A promotion of a standby can use both.

## What can still go wrong

- Two restores that share no state share a term with a probability of about n / 2^40 for n elections in all. Only shared state could exclude that. With right clocks 0.2.0 excluded it; with wrong ones it had 2n in a million.
- Their first terms are within 2^28 of each other once in 2,048 pairs. The lower one then reports the other's IDs as `unknown`, which is not wrong, until it reaches their versions. The fixed range has the same rate.
- The three cases `*_has_lower_term` require `invalid` from one given ledger of such a pair, so each fails by chance about once in 4,096 runs. That is accepted.
- An ID that was called invalid could commit after 2^28 further elections, which is 25 years at one every 3 s, and only with exactly its version in exactly its term.

## Cost

| Ledger | Bytes of a term in each record | Digits in an ID |
|---|---|---|
| Never restored | 1 to 3, as before | 1 to 6 |
| Restored by 0.2.0 | 7 | 15 |
| Restored now, up to about 8 times | 6 | about 12 |
| Restored now from a ledger that 0.2.0 restored | 7 | 15 |

Terms therefore got smaller. Compressed chunks store only the difference to the previous record's term. A restore adds 2^39 on average and 2^40 at most,
so at least 3,900 successive restores stay below the limit of 2^52 on a first term, and every term stays exact in a JSON number.

A first guess was that clients would keep an abandoned restore's higher ID as their session token. They do not, because a client binds to one ledger ID.
