# A leader with slow reads starves its own terminals

Case: `leader_with_slow_reads_starves_its_terminals`. A model developer found it in one run of five machines with 1.2 billion keys each ([321](../decisions/321-where-the-full-size-breaks.md)). No answer was wrong.

**How it showed.** At 20,000 handoffs a second, the leader's disk was capped at 2,000 operations a second for 20 s. It had been reading 8,500. The requests that entered at the leader took 826 ms on average, against 31 to 45 at the followers.
Their terminals fell 17 s behind, and the cluster committed 16,600 a second. No election or transfer took place.

**Cause.** A follower with the same cap skips its lookups, and the leader reads for it. The leader has no such fallback. None of its six reasons for a transfer was a slow lookup: its syncs took 1.5 ms, and its loop was responsive.

**Fix.** A leader whose own small writes stay much slower than its followers' transfers the leadership, with the reason `slow writes` ([490](../decisions/490-a-slow-node-by-its-result.md)). As a follower it skips its lookups, so it keeps its terminals.
If it cannot transfer, it sheds them 3 s later.

**Test.** The case delays each read of the leader's tables by 400 ms. Its terminal committed 48 of 200 arrivals before, and now all, after one transfer. `TestLeaderWithSlowReadsTransfersItsLeadership` shows the same in the simulator,
and `TestSlowLeaderTransfersUnlessItWasSlowFromItsStart` the limit on transfers.

**Cost.** The transfer comes about 4 s after the disk has become slow. If all writes enter at the leader, nothing shows that another node would be faster, and it stays.
