# 436. The ages across frequent restarts

**Problem.** A starting node knows only the stored ages, so [restarts within the interval of the evidence stopped expiry](../bugs/rolling_restarts_stop_retention.md).

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A starting node asks its peers | It needs a new message, and does nothing for a single node |
| Write at the start of each term only | A node that crashes every 50 minutes would add half a second each time |
| Write every 5 s | 17,000 records a day in an idle ledger |
| **Write at the start of a term, whenever its length has doubled, and before a stop** | Chosen. A stop loses almost nothing, and a crash at most half of the term or 5 s |

**Measurement.** With a restart every second, a key under a policy of 10 s was absent at 11 s, as with release 0.3.0 (one run).

**Cost.** Up to eleven more records per term. A leader's stop waits for one commit, at most a second. If every process is killed within 5 s of its start, ages grow only by the time until each election.
