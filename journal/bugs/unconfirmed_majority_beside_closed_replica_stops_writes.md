# A closed replica kept a majority of unconfirmed copies from serving

Five nodes once committed nothing for 45 s: one was killed, one had a full disk, and others held unconfirmed copies. That run was not repeated; the test builds the same state on three nodes.

**Cause.** The fix of [unconfirmed_majority_stops_writes](unconfirmed_majority_stops_writes.md) waited while any connected voter gave another answer than "unconfirmed". A node with a full disk is connected, but neither hashes nor serves.

**Fix.** A replica that is closed for a repair says so, and counts as absent. The unconfirmed copies must still be a majority on their own. A replica that is opening is still waited for.

**Tests.** `tests/TestUnconfirmedMajorityServesBesideAClosedReplica`, `cosign/TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness`.

**Cost.** The majority trusts its copies as it does while that voter is down. The 503 of `/cosign/v1/hash` has a new body, which earlier builds treat like the old one.
