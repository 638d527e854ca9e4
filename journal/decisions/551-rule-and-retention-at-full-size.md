# 551. A rule and retention at full size

## Problem

`--hold-rule` and `--retention` had not run on the full-size profile. The target is 1.25 times the plain p99, and a constant state.

## Findings

The rule reads nothing from the device: its 10,000 holds are one segment in the leader's memory. With it alone, the leader had 0.25 device reads per handoff, and the followers 0.15 to 0.30.
Retention removes the delete of each handoff, and with it most device reads: 0.12 per handoff instead of 1.17.

The cost is the backlog, which is the loaded half of the keys. On an overloaded host, its first pass scanned 3 million keys in 85 s and deleted a third of them, since it kept the due version of its start. A second whole pass had to follow.
Each step also sent 128 small transactions at once, whose 1,800 lookups the terminals' requests had to wait for.

## Changes

- A pass takes the keys that become due while it runs. Each delete still has its condition on the time evidence.
- The next pass ends at the last backlog key that the previous one has left.
- The requests in flight, from 16 to 128, follow the shortfall against two deletes per put. A timer was rejected, since it would need an estimate of the rate of puts.

## Runs

`bench --local --profile full-size --real-disk leader --keys 6000000 --start loaded`, on an idle 32 vCPU virtual machine, in this order. Retention is `--hold-rule --retention 10s`. Every run passed its checks.
**These are single runs, and the three changes were not timed apart.**

| Run | Steal time | p99 of each 10 s, ms | Keys, millions |
|---|---|---|---|
| Plain | 4.5% | 30.8, 26.6, 23.5, 20.2 | 6.0 |
| Retention, after the change; invalid, see [550](550-why-the-ten-minute-run-was-invalid.md#the-caches) | 0.4% | 20.6, 15.6, 13.2, 15.5, 12.4, 11.5, 11.7, and without a backlog 7.4, 13.8 | 6.2 falling to 5.0, and then 3.3, 3.3, 3.3 |
| Retention, before the change | 0.5% | 20.2, 20.4, 16.8 | 6.2 falling to 5.8 |
| Plain | 0.3% | 22.1, 12.9, 11.5, 12.6 | 6.0 |

From the second interval on, the p99 with the backlog was 0.9 to 1.3 times that of the quiet plain run, whose mean is 12.3, and 1.4 to 1.7 times before the change. Without a backlog it was 0.6 to 1.1 times.
The backlog of 3 million keys ended within 70 s. The state then stayed at 3.3 million keys and about 1.55 GB, but that was observed for only 30 s, and it is smaller than the plain state.

The lag of a policy grows by a second per second until its backlog is gone, because cuts wait for that ([285](285-retention.md)). With 16 million keys that takes about three minutes after the keys are due, which exceeds the default `--settle-timeout`.
