# Cheaper proofs, multi-gets and history pages

## Problem

Profiles beside 30,000 tx/s showed heavy reads that did needless work, or that delayed commits through a lock. Pacing (journal/100) would only have made them slower.
The figures are single runs on a shared host. Only the chosen options were built.

## Decisions

| Finding | Change | Rejected |
|---|---|---|
| A receipt took 1.4 ms, mostly to fold every block hash from the start of a chunk | A cache of 2,048 authentic trees, at multiples of 1,024 versions and at checkpoints | Inner hashes in the chunk's index need a new format |
| A proof read and hashed the other records of its block, up to 32 MiB | It uses the leaves that the reader has authenticated | |
| A multi-get held the store's lock for 10,000 lookups. Apply waited for it, and every prefetch for Apply | It locks for 128 keys at a time. For keys that were written meanwhile, one pass over the memtable's append-only list finds the earlier entry | Starting again need not end on a hot key |
| A page of 1.5 MB was read three times, with a growing limit | The second attempt is sized from the first | Reserving the maximum first |
| 2,000 history readers took turns, and none had an answer within 8 s | A page that has waited ends after 2 s | Serving them one by one lets a long history block the others |
| Each frame above 128 KiB had its own buffer | The readers pool those buffers | |

## Measured

| Neighbour | Before | After, and paced |
|---|---|---|
| `receipts`, extra cores on a follower | 1.2 for 6,273 a second | 0.4 for 6,999 a second |
| `large-record-receipts` a second | 192 | 12,521 |
| `large-record-history`, pages answered | 0 in 8 s | 1,409 in 3.7 s |

The other changes were not measured by themselves. The first receipt from a chunk that no cached tree covers still folds its blocks.
