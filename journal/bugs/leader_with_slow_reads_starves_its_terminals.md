# A leader with slow reads starves its own terminals (open)

Case: `leader_with_slow_reads_starves_its_terminals`. Found in one run of five machines with 1.2 billion keys each ([321](../decisions/321-where-the-full-size-breaks.md)). No answer was wrong.

**Trigger.** At 20,000 handoffs a second, the leader's disk was capped at 2,000 operations a second for 20 s. It had been reading 8,500.

**Effect.** The requests that entered at the leader took 826 ms on average, against 31 to 45 at the followers. Their terminals fell 17 s behind, and the cluster committed 16,600 a second. The backlog shrank once the cap ended.
No election or transfer took place, and the leader's log did not mention the disk. The terminals had an attempt timeout of 3 s; with the default of 300 ms they would probably have moved to other nodes.

**Cause.** A follower with the same cap skips lookups, and the leader reads for it. The leader has no such fallback for the requests that enter at it, nor for the skipped ones of others.
Its WAL syncs still took 1.5 ms on average, and its loop was responsive.

**Possible fixes,** none built: count the prefetch time in the decision to transfer the leadership, or have an overloaded leader send its own terminals to a follower.

**Test.** The case delays each read of the leader's tables by 400 ms. Its terminal committed 48 of 200 arrivals and never moved, while a follower's committed all. A follower with the same delay committed all too.
