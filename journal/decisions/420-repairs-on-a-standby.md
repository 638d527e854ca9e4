# Repairs on a standby

**Problem.** A standby had none of the members' scrub, repairs, alarms or handling of a full disk. Three finds followed, and one ended a healthy cluster.

| Part | Option | Result |
|---|---|---|
| Supervision | The members' whole supervisor | Not built. Its actions need a log and peers |
| | Their scrub, chunk repairer, damage marker, reserve and wait for space | Kept. Only the sources are the standby's own |
| A chunk | A new route for chunk files | Not built. A cluster of 0.3.0 lacks it |
| | Compute the file from the cluster's records, or else read the archive | Kept. The local tree authenticates either |
| The store | Copy a member's | Not possible. Its log index and refusals differ, so the node would not count in a promotion |
| | The node's snapshot files, then its whole ledger, then its base | Kept. The first two need no cluster. The last deletes the ledger, so it waits until the cluster confirms that it has every local record |
| A planned switch | Refuse only known damage | Rejected. The scrub may be days from the damaged block |
| | Verify before the fence | Kept, for the store and for the chunks that the archive lacks. An unchanged chunk that the process has read within a day is skipped |

**Cost.** A switch starts later by one read of those files, which was not measured on a large store. A node whose base has expired takes another if it must copy it again.
A node whose own files cannot rebuild its store stays closed while its cluster is lost, and `restore` remains. A standby compares no state hash with the voters, since theirs covers the refusals.
It accepts a digest mismatch that recurs with the same offset after a replay, as members do after a comparison; no test covers that.
