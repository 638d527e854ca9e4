# 454. The `read_at` of a refusal without a version

A refused addition, and any refusal below cluster version 3, [did not advance the session token](../bugs/session_read_precedes_failed_addition.md).

| Option | Verdict |
|---|---|
| The leader records a version for additions too | It costs no read, but does nothing below cluster version 3, and a node of 0.3.0 would explain such a refusal as a failed condition |
| The entry node's committed ID | A follower can get the refusal before it has applied the state |
| The client makes its next session read linearizable | Four clients change, released ones gain nothing, and that read needs a majority |
| **A linearizable read on the entry node** | Chosen. The node has just reached the leader |

**Cost.** One more round trip to a majority for such a refusal, and 0.5 s at most. The lines of a stream's group share one read. Commits are unaffected. It was not timed.
