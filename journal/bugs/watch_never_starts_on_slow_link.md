# A watch with a short timeout never started on a slow link

Case `watch_never_starts_on_slow_link` (tests/cases/10-terminals). Found by a model tester of the fixes.

## How it showed

With round trips of 700 ms and `--timeout 2s`, a watch failed while `get` worked. No release has this bug.

## Cause

The first fix of `watch_start_exceeds_timeout` abandoned each node after a third of the timeout.

## Fix

That share is removed; only the deadline remains.

## Test

The case, which failed before this change and passes with it.

## Cost

See `watch_start_exceeds_timeout`.
