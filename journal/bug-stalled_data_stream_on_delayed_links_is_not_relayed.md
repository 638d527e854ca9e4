# Reads delay the relaying of a stalled data stream (open)

- **Found by:** a model tester, with real processes. Release 0.2.0-dev has it too.
- **Symptom:** the round trip is 100 ms, only the data connections between a follower and the leader stall, and a client reads on that follower. Its first write gets 504 after 3 s. With writes through the leader too, the tester saw none succeed for 10 s. No data is lost.
- **Cause:** writes and reads share one timer, `router.waitingSince`, whose expiry starts the queries for a relay. Each confirmed read resets it through `RecordReply`, in `consensus/outbound.go` and `consensus/read_quorum.go`. Those confirmations use the control stream, which still works, so the writes on the data stream do not become overdue.
- **Evidence:** the case failed in 3 of 3 runs, and passed in 3 of 3 with an experimental build without those two calls.
- **Role of the delay, from the code only:** the timer lasts at least twice the commit latency, so it then exceeds the interval between the case's reads. Also, a held read starts a round every 20 ms while the last is unconfirmed, so confirmations keep arriving if the round trip is longer.
- **Proposed fix:** keep one timer for held writes, reset only by `handleReplies`, and one for reads, reset by their confirmations. Query the peers when either is overdue. Deleting the two calls is not enough: continuous reads without writes would then count as overdue, and a node that queries offers itself as no relay.
- **Why it is open:** no time remained for a tester to check a change of the failure detector.
- **Test:** the case of this name, as an expected failure.
