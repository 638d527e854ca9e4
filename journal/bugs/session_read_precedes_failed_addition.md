# A session read returns an older value than the one that refused an addition of the same client (open)

Case: `session_read_precedes_failed_addition`. A model developer wrote it for a known limit of [decision 406](../decisions/406-session-token-of-a-refusal.md).

**Trigger.** A client prefers node 1 of three, and has read the counter 5 there. Node 1 is cut off from its peers, and another client writes "closed". Another node refuses the first client's addition, since the value is no number. After 6 s, that client makes a session read of the key.

**How it shows.** After a refusal with `not_an_integer`, the Python client read the earlier number from a node that was cut off. The other clients, and refusals below cluster version 3, were not run.

**Cause.** Such a refusal has no `failures`, and its outcome has no version, so nothing advances the session token.

**Fix.** None is built.
