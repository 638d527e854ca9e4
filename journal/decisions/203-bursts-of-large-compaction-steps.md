# Bursts of large compaction steps

**Problem.** A store keeps about 2,048 tables, so at 200 GB a step takes 140 MB instead of 16. Each step grants the next tier its credit at once, about every 13 s, and that tier
was paced to spend it by the next ingest, in 1.7 s. It then read and wrote at up to eight times its mean rate. No benchmark of a cluster shows this, since steps grow only above 32 GB. I found it by reading.

**Method.** `engine/TestLargeStepsAreEvenlyPaced` runs the real engine on a simulated clock, with deltas of 18 MB every 1.7 s, the request table's short-lived rows, and no spare bandwidth.
It lowers the number of tables so that steps take about 140 MB. The figures are rows written per ingested row within one interval, from one run each. One unit is about 11 MB/s.

    go test -tags process ./internal/storage/engine -run EvenlyPaced -v -pacing-keys 160000 -pacing-ingests 2500

| Design | 2 GB, 150 ingests: p99 | 12 GB, 800 ingests: p99 | 40 GB, three tiers, 2,500 ingests: mean / p90 / p99 / maximum | There: most runs in the first tier; tables |
|---|---|---|---|---|
| Before | 7.9 | 6.6 | 2.6 / 5.3 / 9.2 / 12.3 | 35; 661 |
| Credit beyond one ingest's is spread over as many ingests as a step is larger; **kept** | 3.6 | 4.2 | 2.6 / 4.2 / 5.3 / 6.4 | 37; 658 |
| Small steps in the upper tiers, and a step ends early for a waiting tier; the variant `small-upper-steps` | 3.5 | 3.9 | 2.5 / 4.2 / 4.9 / 5.8 | 28; 916 |

The variant is slightly smoother, but it needs 40% more tables, and it mixes tables of 16 and 140 MB. A new table overwrites a removed one, so a small one would free over 100 MB at once.
The kept change does nothing to a store below 32 GB. The test's limit of 5 is for its default size.

**Failed attempt.** I first divided all credit by the step's scale. A step of the first tier would then take 13 s instead of 7, and a node that is killed every 15 s would lose most of them.

**Cost.** A step of a lower tier now takes 5 to 10 s, so a restart loses one more often. At 12 GB the first tier reached 49 runs before and after, since its credit also pays for the request table.

**Not measured:** the effect on the commit wait, which needs a store above 32 GB.
