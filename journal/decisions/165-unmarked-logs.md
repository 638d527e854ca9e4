# 165. `recover` asks before it trusts a log without an end marker

**Problem.** Releases 0.1.0 and 0.2.0-dev do not mark the end of a log. An append changes only its own blocks, which were zero before, so erasing them gives the directory of a node that never had the write.
`recover` then [succeeded without an acknowledged write](../bugs/recover_accepts_erased_end_of_old_log.md), and even said that none was lost. No reader can tell the two histories apart, but it can tell that it cannot.

| Option | Verdict |
|---|---|
| A warning | The command still exits with status 0, so a script never sees it |
| Require `--accept-loss` | Every recovery of an intact old cluster would then also accept the losses that the command does detect |
| Ask only if a majority is missing or unmarked and a survivor lags | The lagging log is no evidence: the only survivor's erased end is as invisible |
| **A flag of its own, `--accept-unmarked-log`** | Chosen |

The flag is needed unless the intact logs with an end marker include a member of every majority, which is the rule for a damaged log. The refusal names the last record, so the operator can compare it with the clients' transaction IDs.
With the flag, the result has a warning and `may_lose_writes`. `--accept-loss` implies it.

A log gets its marker at the first start of 0.2.0 or later, so the flag concerns only directories on which no such release has run.

**Wrong guess.** The first version asked for every log without a marker. An idle node of a current release replaces its log with an empty one, which has none either, so the case `recover_accepts_erased_writes_after_idle_period` was refused without a fault.
The rule now also needs a WAL manifest of an earlier release; `backup/TestShrunkLogNeedsNoConsent` covers that.
