# A rebuild kept a source that was slower than the ledger's growth

Case: `rebuild_keeps_slow_source`. A model tester found it on release 0.3.0.

**How it showed.** Under 1,500 handoffs a second, an empty node copied from a follower at 100 kB/s, although its link to the leader was fast. After 60 s it had 6 MB of its first 17, and the ledger had grown fourfold.

**Cause.** A receiver left a source only after an error, and nothing compared one peer's rate with another's.

**Fix.** A receiver that waits for a slow source probes the other peers, and changes to one that is at least four times as fast. It then also takes the records from that peer, in case the slow link was that of a second site ([522](../decisions/522-keeping-and-leaving-a-source.md)).

**Test.** The case is now ready after 8 to 10 s. `TestCopyLeavesASlowSourceOnlyForAFasterOne` also covers slow links to all peers, a slow receiver, and a fast peer that cannot complete the copy. It has two mutations.

**Cost and limits.** On a narrow link each round of probes takes up to a second per peer, at intervals that double from 5 s to 2 minutes. The downloads of the first source are discarded, which the decision to change includes.
