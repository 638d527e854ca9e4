# A pause as long as the leader's clock error backdates records

- **Found by:** a model developer, from the limit of [an earlier fix](bug-pause_of_slow_leader_backdates_first_time.md).
- **How it shows:** three voters restart. The new leader's clock is 1.1 s behind, and it is paused for 1.1 s within 200 ms of its election. A write at the end of the pause got a time 0.99 to 1.08 s before its request, in 10 of 10 rounds. With a pause 2 s after the election, it was at most 0.09 s early.
- **Cause, by reading:** the followers' readings wait for the end of the pause, and then match the leader's clock to within 250 ms. Such a first time needs no confirmation.
- **Fix:** none was attempted. Confirming every first time would delay the first write after each restart of a cluster.
- **Test:** the case of this name, as an expected failure.

**How it ended.** [Round-trip intervals](167-record-times-from-intervals.md) replaced the one-way readings. An answer that waited for the end of a pause widens the interval, and writes wait for a further round (`ledgerclock/TestUndecidableClocksGiveAWideBound`).
