# `audit get` accepted a ledger that contradicts the kept checkpoint (K21)

Case `audit_get_ignores_kept_checkpoint` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

`audit get --checkpoint` printed a rewritten value with exit status 0 whenever the key's last write was in a later chunk than the checkpoint.

## Cause

The reader compared the kept root only if its version lay in the chunks that the range needed, and otherwise printed a note.

## Fix

Every read with a kept checkpoint now spans both that checkpoint and the range. The existing check of each header against its predecessor links them. If the checkpoint precedes the available chunks, the command fails, because a forger could otherwise remove the chunks that contradict it. The note is deleted.

## Options that lost, and wrong guesses

The report suggested checking the header of the first chunk that is read. A header holds only the right edge of its tree, which cannot prove an arbitrary earlier root. Reading only the footers in between would be faster, but needs a second kind of reader.

## Test

`audit/TestKeptCheckpointAppliesToEveryRange` tries 300 seeded pairs of a range and a checkpoint, on a genuine and a forked ledger. `audit/TestKeptCheckpointBeforeTheFirstChunkFails` covers removed chunks. Both failed before the fix, and pass with it. Two mutations cover the two directions.

## Cost

A read takes as long as the distance between the checkpoint and the range, and `get` pays that in each pass of its search; this was not timed. A pruned directory with an older checkpoint needs `--archive`.
