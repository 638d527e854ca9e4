# 185. The repair state has types

## Problem

The design review of 0.2.0 found that `store-damaged` held the text of an error. Three patterns on that text decided whether a node
compares its rows with the voters' and whether it may rebuild from its own files. One of them matched Pebble's wording, and one
place appended words so that a later match would fail. Rewording a message could therefore change which data a node serves.

## Method

`TestRepairDecisionsMatchTheTable` was committed first, against the old code. Its 409 rows cover eleven causes, four of them joined or
wrapped forms and some from real damaged tables, in sequences of up to three, with old markers, with one voter and three, before and after a
restart. The table file did not change with the restructuring. The precedence of the supervisor's actions was moved case by case, and
`TestEachFaultHasItsAction` was written afterwards.

## Decision

`replication/repair` has `ClassifyFault`, which turns an error into fields, and the pure functions `DecideDamage`, `DecideAction` and
`CanFallBackToLocalRebuild`. Three atomics became one immutable `State`. The simulator's supervisor calls `DecideAction` too, but
injects no store damage yet. The marker is versioned JSON with a checksum. `migrate.ParseDamageMarker` reads the markers of earlier releases.

| Question | Options | Choice |
|---|---|---|
| How a rejected block is recognized | `errors.As`, or the last cause of the error | The last cause. The old pattern was anchored at the end, and `errors.As` would also accept a rejected block that is joined with a later wrong state |
| Pebble has no type for a wrong checksum | Accept all its corruption errors, or check each block first | Check first, in `sstableFile`. The wider class includes malformed blocks with valid checksums. Each sstable block now has its CRC computed twice, which was not measured; paged tables are unaffected |
| What 0.2.0 makes of the new marker | Any JSON, or JSON with its text for a digest mismatch | The latter. Without that text its only voter would rebuild a wrong state from its own deltas. It never finds a rejected block, so it waits for a peer where this release would use its own files |
| One marker or three | Merge `store-unconfirmed` and `diverged`, or keep them | Keep them. 0.2.0 would ignore a merged state and serve. Their existence is the state, apart from a node ID and one obsolete reason that `migrate` recognizes |
| Whether a failure to open is the recorded one | A flag "found while opening", with or without the file, or the message | The message; see below |

Inverting each byte of a 300-row table gives the same counts by the old text and by the new type: 8,486 rejected blocks and 61 other errors
for an sstable, and 1,575 and 8 for a paged table. That takes 71 s, because Pebble searches each bad block for an inverted bit, so the committed test samples the data blocks.

## What still uses a message

`State.isRepeatedBy` checks that the failure to open contains the recorded message. Most such failures have no type, so a flag or a path
would also permit the local rebuild after two different failures, which the table forbids. The comparison interprets no wording, and a
change of wording between releases can only forbid the rebuild. To remove it, give each failure of `store.Open` a code and a path.

## Decisions that the table preserves, and that deserve a review

- The only voter rebuilds from its own files once other damage has replaced a digest mismatch.
- A wrong state that is joined before a rejected block, or found after one was recorded, counts as that rejected block.
- A marker of 0.2.0 for a table that differs from the manifest is ordinary damage, as that fault itself now is. 0.2.0 forbade the local rebuild for it.

One decision changed by construction: an error that quotes a key containing `computed digest=` no longer counts as a digest mismatch.
