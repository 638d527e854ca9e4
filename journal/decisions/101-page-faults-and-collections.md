# Elections caused by page faults

## Problem

Beside 30,000 tx/s on a shared host, `maximal-transactions` caused one election with `wide-transactions`, and three with `stalled-scans`. The commit gaps were
122 and 166 ms. Pacing the transactions to four a second left a gap of 93 ms.

## Cause

Execution traces showed the loop running for multiples of 8 ms inside copies: 24 to 33 ms for a write of 1 MiB while the heap grew, and 2.3 ms afterwards.
This virtual machine gets its memory on demand, and the first access to a huge page takes about 8 ms. The loop copied each entry seven times, so one of 4 MiB touched 14 new pages.

`slices.Grow` clears memory without preemption. For a scan page of 22 MB it can keep a collection from stopping the world, while all other goroutines have stopped.
One run with `stalled-scans` had a pause of 59 ms. With `make`, the longest of two runs was 8 ms.

The loop also waited for the chunk store's mutex in `NeedsSync`, for 6 ms in one trace, while the Apply stage wrote under it. That is now an atomic flag.

## Options

| Option | Result |
|---|---|
| A goroutine maps the heap up to 64 MiB beyond the collector's goal while the node is busy | Chosen. Beside maximal transactions the p99 fell from 108 to 45 ms, and beside writes of 1 MiB from 42 to 20 ms. The longest gap fell from 93 to 35 ms, and the peak memory rose from 746 to 878 MiB. One run each |
| The followers' messages share the entry's bytes | Built with the reactor. Not measured by itself |
| `GOGC=600`, without the mapping | Beside six neighbours the p99 fell by 1 to 68 ms or rose by 2, and beside one it rose by 17 ms. The peak memory was 1,572 MiB |
| Raising the collector's goal until collections are a second apart | Beside scans and downloads they were half as frequent, but the p99 was 24 and 24 ms, against 23 and 29. It took 174 MiB more, and was removed |
| Mapping the whole budget at the start | Not built. It would take 4 s, and an idle node would keep 1 GiB |

The runtime does not know the pages that were mapped for it. An idle node therefore allocates them once before it returns its free memory.
At first it tried that only while it was still in the busy mode, and kept 118 MB where a build without the mapping kept 51. It now keeps 39 to 43 MB, and kept 73 with a watcher.

## Result

`bench --local --rate 30000 --keys 100000 --warmup 2s`, for 6 to 12 s, with a budget of 2,048 MiB. No node exited, and no maximal transaction got 429.

| Neighbours | Build | Runs | Elections | Peak MiB |
|---|---|---|---|---|
| `condition-stream`, `wide-conditions` | Before | 1 | 0 | 665 |
| `large-record-history` | Before | 1 | 0 | 642 |
| `wide-transactions`, `maximal-transactions` | With the mapping | 2 | 0 | 866 |
| `stalled-scans`, `maximal-transactions` | With the mapping | 1 | 1 | 1,021 |
| `wide-transactions`, `maximal-transactions` | All changes | 1 | 0 | 645 |
| `stalled-scans`, `maximal-transactions` | All changes | 2 | 0 | 1,061 |
| Those three, `large-record-history` and `condition-stream` | All changes | 1 | 0 | 885 |

## Wrong guess

Collections were expected to be the main cost of large buffers. Their frequency mattered little, and the growth of the heap a great deal.
