# A watch ignored `Timeout` while it waited for a paused node

Case `watch_start_exceeds_timeout` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

With `timeout=1` and the preferred node paused, a watch waited 3 s, tried no other node, and failed.

## Cause

Both clients gave every connection a fixed silence limit of 3 s, and looked at the start deadline only between connections.

## Fix

Until the first event, the silence limit is also at most the time that remains.

## Options that lost, and wrong guesses

The first fix gave each of three nodes a third of the timeout. That kept a watch from starting on a slow link (`watch_never_starts_on_slow_link`), and was undone.

## Test

`client/TestWatchOfAPausedNodeEndsBeforeTheSilenceTimeout`, and its counterpart in python/tests/test_connections.py. Both fail without the fix, and pass with it.

## Cost

None. The start of a watch is still not hedged: with a `Timeout` of 3 s or less it fails on a paused node, which the next watch then avoids.
