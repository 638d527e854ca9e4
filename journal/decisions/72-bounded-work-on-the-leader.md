# Bounded work on the leader

## Problem

One stream of 1,000 lines, each with 20 `exists` conditions on values of 1 MiB, was never answered by 0.1.0 and caused elections
(journal/73 has the runs). The prefetch copied every value, restarted whenever 32 MiB had committed meanwhile, and was queued again at each resend.
Separately, a round of the loop evaluated all that was ready, and conditions counted toward no limit.

## Decisions

Only the chosen options were built.

**A slow prefetch pins its keys.** At the limit of 32 MiB, eviction keeps the ID and the hash of the last write of each key that the prefetch
reads. A value condition is then decided by the hash. Keeping every batch has no bound, pausing commits stalls terminals, and reading only the
missed keys again still need not terminate on a hot key.

**Large values are read only when needed.** `GetSmallEntry` omits a value above 32 KiB and returns its size, which also decides a value condition of
another length. Values are inline in their blocks, so the first lookup of a key in each table still reads the block. An index of 8,192 such
rows answers the later ones. Avoiding the first read needs another table format.

**Small and bulk requests have separate queues.** The cost of a request is its bytes plus 512 per operation. That constant is an estimate, not a fit. A round ends at
2 MiB of cost. Bulk requests wait while 2 MiB is unapplied or two flushes are pending, but get a ninth of a saturated leader.

**The entry node withdraws what it abandons**, in a new message that is not sent to 0.1.0. A deadline in the request message was not possible,
because 0.1.0 rejects trailing bytes, and it would not cover a disconnect.

## Wrong guesses

- A semaphore around large reads was meant to be enough. But a small write that replaces a large value must hash it, so many of them would block
  all 128 prefetch workers. Such a request now moves to the bulk queue. This was found by reading, not by a run.
- Cancellation hid the fence: with it, `TestH01` passed without the prefetch's fence check, and the mutation survived. The test now loses the cancellation.
- The simulator checked a message's kind at delivery, and failed when a delayed cancellation reached a node that had since gone back to 0.1.0.
  That release drops an unknown kind with a warning, so the check now applies at the send.

## Cost

`BenchmarkSequencer`, one run each on a shared machine, directly before and after the first of these changes. Allocations did not change.

| Requests per message | Loop time before, µs | After, µs |
|---|---|---|
| 8 | 3.3 | 3.4 |
| 64 | 2.2 | 2.8 |
| 500 | 2.4 | 2.9 |

The likely causes are the map of queued submissions and computing each cost twice. Neither was profiled.

## Open

Bulk jobs start in order of arrival on the leader, so one that hashes gigabytes delays other bulk jobs until its timeout. Queued requests of
an entry node that dies are still executed.
