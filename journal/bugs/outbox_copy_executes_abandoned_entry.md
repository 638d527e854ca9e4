# A copy of an outbox executes an entry that another copy has abandoned (open)

Case: `outbox_copy_executes_abandoned_entry`. A model developer wrote it for a known limit of [decision 155](../decisions/155-clients-under-one-identity.md).

**Trigger.** An entry is pending, and was never sent, when the outbox's directory is copied. The program abandons it in the original. The copy is then flushed.

**How it shows.** The original reported `abandoned`, and the copy then committed the entry. The variant in which a restore forgets a refusal was not run.

**Cause.** The cluster receives the same bytes as for an entry that was never abandoned ([decision 150](../decisions/150-one-request-identity.md)).

**Fix.** None is built.
