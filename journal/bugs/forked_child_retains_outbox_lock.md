# A forked worker kept a Python outbox locked

Case `forked_child_retains_outbox_lock` (tests/cases/10-terminals). Found by a model tester of the leads.

## How it showed

After `close()` or a crash of the parent, the outbox could not be opened while a `multiprocessing` worker lived.

## Cause

The lock belongs to the open file, which a forked child shares.

## Fix

A fork handler closes the child's copies of every open outbox's descriptors.

## Options that lost, and wrong guesses

Unlocking in `close()` would not cover a killed parent.

## Test

`test_forked_child_holds_no_lock` in python/tests. It failed before the fix, and passes with it.

## Cost

None.
