# An idle Python client kept every connection of its last burst

Case `python_retains_spare_connections` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

After writes from 40 threads, about 35 connections stayed open, for 30 s with member discovery and indefinitely without.

## Cause

Spare connections were closed only when another connection was returned to the pool.

## Fix

While the pool has spare connections, a timer repeats the same check, as in the Go client.

## Test

`test_spare_connections_close_without_another_call` in python/tests. It failed before the fix, and passes with it.

## Cost

One timer thread while spare connections exist.
