# One principal's bulk writes under rules made another's transactions time out

Case: `ruled_bulk_writes_starve_other_principals`. Found by a model tester in the fix of `rule_checks_escape_bulk_pacing`, and never released.

**How it showed.** With 32 rules and 50 clients of 1,000 ruled puts, another principal's transactions of 50 unruled puts waited for up to 10 s, and some got 504.

**Cause.** The leader paced bulk requests by their rule checks, but the entry nodes admitted them by their content alone. The leader's queue, which has no shares, then held 17 times the intended work.

**Fix.** The entry node counts the same checks, so the requests wait in its queue, where principals take turns. A check costs 128 instead of 256, and only a request's last pass counts for the bulk budget.

**Test.** `service/TestBulkWritesAreAdmittedWithTheirRuleChecks`, and the case, which depends on timing.

**Cost.** The entry node decodes the rules once for each bulk submission.
On a busy host the longest wait fell from 10 s to 2.3 and 2.4 s.
