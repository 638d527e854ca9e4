# A principal exceeds its rate limit by spreading its requests over the nodes (open)

Case: `rate_limit_multiplies_with_nodes`. A model developer wrote it for a known limit of the [rate limits](../../docs/operations/usage.md#limiting-a-principal).

**Trigger.** Three nodes. gate-17 has a limit of 5 requests a second, and sends writes to each node in turn for 6 s.

**How it shows.** With a limit of 5 a second, 105 writes committed in 6 s through three nodes, and 35 through one.

**Cause.** Each node applies the limit by itself.

**Fix.** None is built.
