# The merge of discarded settings

## Problem

A restore, a recovery and a lossy promotion discard records. They examined only the principals among the system keys, and so lifted later [pins](../bugs/restore_drops_later_pin.md), [rate limits](../bugs/restore_drops_later_rate_limit.md)
and [rules](../bugs/restore_drops_later_rule.md), and revived [a shorter retention](../bugs/restore_revives_shorter_retention_policy.md) and [a replaced succession key](../bugs/restore_revives_replaced_succession_key.md).

## Options

| Option | Verdict |
|---|---|
| List the discarded changes, and keep none | It passes five of the six cases, but the keys expire before anyone reads the list |
| Copy the newest value of each system key | A discarded record may be unsigned, so whoever can write to the backup could grant rights |
| Copy signed values, and merge unsigned ones | Two mechanisms, and a restore could no longer undo an admin's wrong grant or policy |
| Refuse the restore until the operator confirms each change | A promotion must not wait for that, and the confirmation would still lose the setting |
| One declared merge for each kind, which only restricts | Chosen |

`systemKeyKinds` in internal/replication/continuation has 11 kinds. Four have a merge, and seven a reason to have none. A test searches the source for system keys, and fails for one that is missing there.
The results are ordinary transactions of the first term, so no replica changes. Every new ledger starts at cluster version 3, so each is valid whatever version the parent had.

## Choices within the merges

| Question | Rejected | Chosen |
|---|---|---|
| A later succession key | Adopting it, because a forged record could then stop the cluster. A key that nobody holds, because `standby init` would then create a standby that nobody can promote | No key |
| `--succession-key` with a replaced key | Refusing it. A standby knows only the signed key, and some clients may too | It signs the statement, and the new ledger does not name it |
| A certificate that loses its pin | Keeping its later holder without grants, because that name may be revoked, and 8 credentials may not suffice | One new principal for each certificate, so that each is released alone |
| More than 32 rules in the union | Failing, which would block a recovery. Preferring the newest, which would let a forged record end a signed rule | The kept rules, then the newest. The command prints each other one with its patterns |

## Checks and cost

A property test draws 3,000 histories, shuffles and repeats their writes, and compares the result with every version of the source. It takes 3 s, and kills seven mutations.
A client that had one principal throughout has exactly the rights of all versions. One whose credential moved between principals may have fewer.

A promotion with four unsigned changes was checked once by hand: the rule, the longer policy and the rate limit were in force, and the ledger had no key. No automatic test covers that path with these settings.
The standby's nodes compute the merge, so it needs one node of this release among those that take part.

An admin must repeat each later relaxation. No work is added to the commit path.
