# A session read returns an older value than the one that refused an addition of the same client

Case: `session_read_precedes_failed_addition`. A model developer wrote it for a known limit of [decision 406](../decisions/406-session-token-of-a-refusal.md).

**Trigger.** A client prefers node 1 of three, and has read the counter 5 there. Node 1 is cut off from its peers, and another client writes "closed". Another node refuses the first client's addition, since the value is no number. After 6 s, that client makes a session read of the key.

**How it shows.** After a refusal with `not_an_integer`, the Python client read the earlier number from a node that was cut off. The other clients, and refusals below cluster version 3, were not run.

**Cause.** Such a refusal has no `failures`, and its outcome has no version, so nothing advances the session token.

**Fix.** The entry node takes `read_at` of every refusal without a version from a linearizable read ([454](../decisions/454-read-at-of-a-refusal-without-a-version.md)). No client changes, since each follows `read_at`.

**Test.** The case, `service/TestRefusalsWithoutAVersionShareOneLinearizableRead` and the mutation `answers/refused-addition-has-no-read-at`.

**Cost and limit.** One linearizable read for each such refusal, or for each group of a stream. If it takes over 0.5 s, or the node only relays or has an earlier release, the refusal has no `read_at`, and the token stays.
