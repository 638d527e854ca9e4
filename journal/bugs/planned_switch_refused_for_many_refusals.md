# A planned switch is refused above 56 MiB of refusals (open)

Case: `planned_switch_refused_for_many_refusals`. A model tester noted the limit on release 0.3.0.

**How it shows.** With 1,200,000 retained refusals under idempotency keys, `standby promote` fails before the fence with "too many refusals". The cluster keeps serving, and nothing is lost.

**Cause.** The refusals travel in one response, which the member and each standby node hold in memory, and the promotion merges them into one memtable.

**Tried.** [The index](../decisions/422-index-of-refusals.md) removed the dependence on the other rows. A higher limit was not built: memory and the pause would grow with the refusals.

**Design.** Copy the refusals in pages before the fence, into a sorted file on each node. Under the fence, copy only the rows that have changed since, and let the promotion ingest the file as a table.
