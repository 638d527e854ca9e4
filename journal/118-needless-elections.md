# Needless elections with the eager detector

These are observations on commit 31d8111, on an otherwise idle 32 vCPU virtual machine. Nothing has been changed in response yet.

| Run of `bench --local` | Runs | Elections in the measured time |
|---|---|---|
| `--profile production`, ten minutes | 1 | 10 |
| `--rate 30000 --keys 100000 --warmup 4s --duration 8s --neighbour condition-stream --neighbour wide-conditions` | 5 | 1, 1, 1, 0, 0 |
| The same for 45 s | 2 | 0, 0 |
| 45 s without neighbours | 2 | 0, 0 |
| 8 s beside wide and maximal transactions; large-record histories; stalled scans and maximal transactions | 1 each | 0 |

One election came 1.1 s after the load started, and another with a commit gap of 171 ms. A further one, which the table does not count, came while the benchmark prepared its data: the leader was silent for over 60 ms.
So a longer minimum timeout would not prevent all of them. The host was not steady either, since the two runs without neighbours had a p99 of 7.5 and 95 ms. These runs do not show whether the neighbours
or the host cause the stalls. Logging the length of each stall of the leader's process, with its page faults and steal time, would.
