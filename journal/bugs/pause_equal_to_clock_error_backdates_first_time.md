# A pause as long as the leader's clock error backdates records

- **Found by:** a model developer, from the limit of [an earlier fix](pause_of_slow_leader_backdates_first_time.md).
- **How it shows:** three voters restart. The new leader's clock is 1.1 s behind, and it is paused for 1.1 s within 200 ms of its election. A write at the end of the pause got a time 0.99 to 1.08 s before its request, in 10 of 10 rounds. With a pause 2 s after the election, it was at most 0.09 s early.
- **Cause, by reading:** the followers' readings wait for the end of the pause, and then match the leader's clock to within 250 ms. Such a first time needs no confirmation.
- **Fix:** none was attempted. Confirming every first time would delay the first write after each restart of a cluster.
- **Test:** the case of this name, as an expected failure.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. An answer that waited for the end of a pause widens the interval, and writes wait for a further round (`ledgerclock/TestUndecidableClocksGiveAWideBound`).

**A later failure of the case.** With [intervals](../decisions/167-record-times-from-intervals.md), the case failed on a loaded host with a record 0.59 s before its request. A loop reproduced that value, with a stored bound of 1.25 s.
The pause can begin before node 3 has connected. The leader then has only its own clock and that of node 2, which differ by 1.1 s and which nothing decides between. It waits for the rest of its four rounds,
0.5 s here, and takes the earlier clock. That is the stated limit, and waiting longer would only move the threshold. Every record of the loop was within its bound.

The case asserted a fixed 0.5 s, which the promise does not give. It and the three other cases that pause a restarted leader now require that every record is within its stored bound,
which is usually the stricter 250 ms, and that the bound is 250 ms again after the pauses.
