# A watch ignored `Timeout` while it waited for a paused node

Case `watch_start_exceeds_timeout` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

With `timeout=1` and the preferred node paused, a watch waited 3 s, tried no other node, and failed.

## Cause

Both clients gave every connection a fixed silence limit of 3 s, and looked at the start deadline only between connections.

## Fix

Until the first event, the silence limit is also at most a third of `Timeout` (a half with two endpoints, all of it with one), and at most the time that remains.

## Options that lost, and wrong guesses

Hedging the start would need two open watches and a rule for dropping one, for a gain only at short timeouts.

## Test

`client/TestWatchTriesAnotherNodeWithinAShortTimeout`, and `test_watch_tries_another_node_within_a_short_timeout` in python/tests. Both failed before the fix, and pass with it.

## Cost

With a `Timeout` below 9 s, a node must answer each step of the start within a third of it. The default is unchanged.
