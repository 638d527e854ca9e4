# With many rules, bulk writes delay every small write by 200 ms

Case: `rule_checks_escape_bulk_pacing`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use, at the stated limit of 32 rules on one prefix, with 10,000 keys under each. Eight clients send transactions of 1,000 ruled puts.

**Promise:** OPS-2 (small requests have their own share, and heavy ones cause no elections) and PERF-8, docs/internals/admission.md.

**Observed:** 2 of 2 runs failed. The median wait of small writes outside all rules rose from 3 to about 200 ms, beside only 15 bulk transactions a second. With one rule it was 7 ms, beside 298. With eight rules it was 15 ms. Beside 5,000 ruled handoffs a second on a busy host, those fell to 1,500, with five elections in 24 s. The leader's loop was saturated, with 89% of the profile in `findPrefix`.

**Cause:** internal/model/transaction/cost.go:47 charges a write 512 bytes, whatever rules match it. internal/replication/sequencer/rules.go:32 searches two trees for each matching rule, once in `findUnknownPrefix` and again in `findRefusedWrite`: about 60 µs per write. One round of 4,000 operations then holds the loop for 250 ms. The governor's minimum of about 30,000 writes a second is twice what the loop can evaluate, so it never limits them.

**Elsewhere:** the same cost caps small handoffs under 32 rules near 16,000 a second.

**Fix:** Each prefix is looked up once instead of twice, and each lookup counts toward the round and the bulk budget. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestRuleChecksCountTowardTheCostOfARound`, with the mutation `prefix/checks-cost-nothing`.
