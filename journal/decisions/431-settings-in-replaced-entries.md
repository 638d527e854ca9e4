# 431. Settings in replaced entries, and more than 32 rules

These amend [the merge of discarded settings](390-merge-of-discarded-settings.md).

| Question | Option | Verdict |
|---|---|---|
| [An entry that never committed](../bugs/recovery_merges_replaced_settings.md) | Ignore it wholly | It would revive a principal whose revocation an admin had sent, against an existing test |
| | Ignore it only if a later kept record writes its key | A rule or a removal of a policy that never took effect would still appear |
| | **Take only a principal's restriction, unless a later kept record writes that principal** | Chosen. The proof is the one that decides conflicts between logs. An entry that may have committed, as under `--prefer`, is merged as before |
| More than 32 rules | Keep the kept and the newest, and name the others | The earlier choice. A hold stopped applying after a command that exited 0 |
| | Take the newest set | An unsigned record could end a signed rule |
| | Raise the limit | Replicas at cluster version 3 refuse such a value |
| | **Fail until `--drop-rule` names enough** | Chosen. The error lists the rules that were removed later, and dropping those always suffices |
| A promotion in a disaster | Drop a rule, so that it never waits | The new cluster serves at once and its clients follow by themselves, so nobody could add the rule in time |
| | **Fail likewise** | Chosen. It needs a ledger at the limit, and a change of its rules in the last half second. An operator is present, since no promotion is automatic, and the repetition takes seconds |

**Cost.** A restore finds the excess only after its replay, so it must be repeated. `--dry-run` finds it too.
