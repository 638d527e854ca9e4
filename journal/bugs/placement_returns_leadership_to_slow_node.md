# Placement returned the leadership to a node with a slow uplink, which then kept it

A model tester found this on release 0.3.0. The case is `placement_returns_leadership_to_slow_node`.

**How it showed.** A preferred leader's outbound links fell to 30 kB/s. It handed over, got the leadership back 3 s later, and committed 48 of 600 handoffs a second for five minutes.

**Cause.** The node received fast, so it looked current, and no other node knew why it had resigned. In its second leadership it assumed that all nodes shared the cause, although its successor's links had been fast.

**Fix.** A leader that resigns for any slowness, or is replaced while its links are saturated, is [excluded](../decisions/500-one-exclusion-list.md) for a time that doubles with each repetition.
A leader whose predecessor's links were fast does not assume a shared cause, so a return to links that are still slow ends after the usual 6 s.

**Test.** `TestSlowPreferredLeaderReturnsOnlyAfterItsExclusion`, and the mutation `exclusions/placement-ignores-them`.

**Cost.** A preferred node whose fault has ended gets the leadership back after two minutes or more instead of 3 s. While the fault lasts, each return costs about 6 s of slow commits, after 2, 4, 8, 16 and then every 32 minutes.

**Wrong guess.** The first version excluded only a leader that resigned. The seeded test showed that a queue also delays the heartbeats, so the followers often replace the leader before its verdict.
