# An index of the refusals

**Problem.** The export under the fence read the whole request table: 7.9 s for 6 million rows, against a timeout of 3 s.

| Option | Result |
|---|---|
| A longer timeout | Rejected. The pause would grow with the table |
| A stored index | Not built. It changes the replicas' files, and so needs a cluster version |
| An index in memory, at all times | Not built. Each start would read the table, and every cluster would pay |
| An index in memory, built by the step `inspect` and kept for ten minutes | Kept. With 8,640,000 rows the step `prepare` takes 0.27 s |

A request scans for half of its timeout, and the next continues at its cursor. An answer without refusals means that the scan is incomplete; the command repeats `inspect` until no node reports that.
Each node asks the same member under the fence. The timeout there is 3 s plus three times the duration of the last export, and at most 20 s.

**What failed.** An index that was discarded at its size limit let three nodes restart each other's scan. The failure now lasts a minute.

**Cost.** 600,000 refusals and three nodes paused the cluster for 6.3 s on a busy host, where the switch had failed. Without an index, applying an entry gains one comparison with nil for each client that becomes inactive. A standby of 0.3.0 takes the incomplete answer for a failure before the fence, and its command must be repeated.
