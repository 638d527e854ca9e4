# An outbox with a backlog never drained over a slow link

Case `outbox_backlog_on_slow_link` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

Forty entries of 20 KB on 1 Mbit/s gave no result in 80 s, although each took 0.2 s.

## Cause

A batch had up to 32 entries whatever the link, and every retry sent the same batch within the same 5 s.

## Fix

One limit per client serves both this case and `hedge_starves_slow_uplink`. When an attempt above 4 KiB times out, the client cancels the other copies and sets the limit to 4 KiB. A larger request is not hedged, and a batch is cut to the limit, or to one transaction. The limit doubles with each response within an eighth of the attempt timeout, and ends at 1 MiB. A batch's deadline starts again with each result. `import` now counts as bulk work.

## Options that lost, and wrong guesses

Extending the deadline while bytes are written does not work: socket buffers and proxies accept a whole batch at once. Halving the batch at each timeout needs up to ten timeouts, and a call has two.

## Test

`client/TestBatchShrinksAfterATimeout` failed before the fix, and passes with it. The case covers the Python client.

## Cost

The first large request on a slow link loses one attempt timeout. After such a timeout for any other reason, large requests fail over only at the attempt timeout, until fast responses have raised the limit. Large responses on a slow downlink are still hedged.
