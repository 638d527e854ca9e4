# 127. Neighbours on a quiet machine

Runs are `scripts/measure-faults` with `turns:` cases, once each, on a quiet 32 vCPU machine. Cells give the terminals' p99 in ms, and the neighbour's share of its idle rate. The targets are 15 and 50%.

| Neighbour | Before, turns of 4 s | Before, turns of 8 s | After, turns of 6 s |
|---|---|---|---|
| None | 6.2 | 6.1 | 4.0 |
| `streams` | 11.3, 30% | 11.3, 30% | 10.7, 49% |
| `multi-gets` | 21.6, 59% | 20.4, 53% | 15.2, 70% |
| `ledger-downloads` | 15.7, 84% | 19.6, 84% | 8.6, 91% |
| `large-writes` | 13.0, 49% | | 29.1, 41% |

The last column also has other work, which lowered the first row. No change here concerns large writes. They ran last in that run, and first in the other; the difference was not profiled.

## Streams

**Wrong guess:** that the governor was too cautious, or too slow for a short turn. A paced batch took about 200 bulk writes at most, so the rate of batches capped streams at about 107,000 tx/s whatever the budget allowed.
A batch now takes what the budget allows in 2 ms, and streams reached 155,000.

## Large responses

Beside multi-gets and downloads, the slow requests came in bursts about 0.55 s apart, and on a shared host the leader's goroutines stalled at the same times. That fits its collections: by estimate a multi-get of 10,000 keys made 9 MB of garbage.
The governor cannot prevent those bursts, because it judges windows of 50 ms, and recovers quickly after a late one.

| Option | Verdict |
|---|---|
| Reuse response buffers, and allocate the lists of keys and items in fewer steps | Chosen |
| Let the governor bound the share of late commits over seconds | Not built. It would lower the rates instead of the cost |
| Give the leader's readers only their minimum | Not built. They were already near it |
