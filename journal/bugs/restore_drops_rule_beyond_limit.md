# A restore to an earlier version dropped a later rule if the merged rules exceeded the limit of 32

Case: `restore_drops_rule_beyond_limit`. A model developer wrote it for a known limit of [the merge of later rules](restore_drops_later_rule.md).

**Trigger.** 32 rules are in force at version N. The admin then replaces one by the rule customs-hold, which refuses a move of container/C1. A backup and "restore --to N" follow.

**How it showed.** The restore exited 0. The new cluster had the hold, and committed the move.

**Cause.** A ledger holds at most 32 rules, and those of the restored version came first ([decision 390](../decisions/390-merge-of-discarded-settings.md)).

**Fix.** The restore fails until the operator names the rules to end with `--drop-rule`.

**Test.** The case, and `TestOnlyTheOperatorEndsARuleBeyondTheLimit`.
