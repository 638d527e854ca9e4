# Backups fail once the chain of membership changes exceeds a record (open)

Case: `backup_fails_after_chain_exceeds_record`. Open. It remains from [an earlier fix](restore_fails_after_many_membership_changes.md); a model developer wrote the case.

**How it shows.** With a chain of 5 MiB, `backup` and `recover` both fail and name the limit. `backup` stores the records first.

**Cause.** The genesis record of a restored ledger embeds the chains of all ancestors, and a record has at most 5 MiB.

**Why it is open.** No link can be dropped, since each authenticates the next members. A larger record or a genesis without the chain is a new ledger format, for the nodes and both verifiers. That was not attempted.
