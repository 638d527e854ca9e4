# 321. Where the full size breaks

These are single runs on the five machines of [320](320-where-the-time-goes.md), with 1.2 billion keys each, uniform keys, few fingerprints, and an attempt timeout of 3 s. The build is c0ba7793 unless a row says otherwise.
The hypervisor withheld 20 to 37% of the generator's time, so **the rates and waits are those of these machines, and only the mechanisms carry over.** Times are in ms. A "typical" wait is the p50 / p99 of the median interval.

**No run lost a transaction or gave a wrong answer, and each backlog drained.** That of a later run [did not](322-where-the-time-goes-in-release-0.3.0.md).

| Load | Result | Why |
|---|---|---|
| The rate rises from 5,000 to 65,000 a second in 120 s | It keeps up until about 37,000, and saturates at **41,000 to 43,000** | 4,000 terminals with one request each cannot exceed that at 95 ms per request. The nodes were 17 to 28% idle, with 2.1 to 3.7 cores' worth of threads in the run queue. A lookup took 7 to 12 on average, and its device read 0.5 to 0.9 |
| 30,000 a second, with one node wiped (36ddd9f1 and the parallel hash) | **No headroom.** A backlog of 30 s formed while one node lost 57% of its time, and needed six minutes to drain | Four nodes did the lookups of five, at 17,000 to 23,000 reads a second, beside the hash for the rebuild. They committed at most 32,400 a second, and a lookup took 13 on average |
| 20,000 a second; a follower's disk is capped at 2,000 operations a second | The rate holds. Typical waits reach 303 / 1,679, against about 45 / 150 | The follower passes three quarters of its reads to the leader, but its remaining lookups take 254 on average. The leader then reads twice as much, and its prefetch takes 14 instead of 1 to 3. Its machine also lost 30% of its time then |
| The same cap on the leader | **Breaks.** 16,600 a second, and waits of 17 s for a fifth of the terminals | [It keeps leading, and has nobody to read for it](../bugs/leader_with_slow_reads_starves_its_terminals.md) |
| 20,000 a second; a follower loses 5% of its packets | The rate holds. The typical p99 is 260 | Probably TCP's minimum retransmission timeout of 200 to its terminals. Its round trip to the leader was no slower than the others' |
| The same loss on the leader | The rate holds without an election. The typical p99 is 250 to 500 | Each follower's round trip then had a p99 above 200 |
| 30,000 a second, tripled for 100 ms of each second, for 40 s (3389148f, on the machines of 322) | Keeps up: 37 / 1,212. Typical waits were 15 / 34 in the calmest 5 s | The two worst periods were those in which a node lost 54 and 55% of its time |
| Two values of 4 KiB per handoff, 4,000 a second | Keeps up: 29 / 733 | |
| Two values of 64 KiB, 100 a second | Keeps up: 38 / 477 | |
| The same at 400 a second | **Breaks** at 264 a second, or 33 MiB/s, with two retries per handoff and a commit gap of 2.1 s | In the logged slow requests, receiving the body took up to 340, so attempts passed their timeout and were sent again. Only 149 were refused. The tunnel and the admission's wait for memory were not separated |

The large values ran for 10 s each, with `ledgerkv bench`, 400 terminals and its attempt timeout of 300, on 2,000 keys of their own beside the large state, and with the build of the second row. Their answers and final state were checked, and their files were not.
Every other ledger held exactly the acknowledged transactions. The rows were hashed only after the wipe.

## The first rebuilt node that served

In the run of the second row, the load lasted for 7 minutes after the wipe, and two of the hashing voters were killed once.

| Step | Ends after |
|---|---|
| Copy of 15 GiB | 4.3 minutes. It ran at 28 MiB/s at first, and later at 70 to 110 |
| The receiver's own hash | 8.0 |
| The voters' hashes | 15.5. They hashed **about 50 MB/s under load**, and 400 afterwards |
| Deltas, filters, and ready | **16.9** |

Under a load that never ends, the voters would have needed about an hour.

## Wrong guesses and mistakes

- I expected the device to limit the rate. It answered in under 1 ms at 19,000 reads a second; the lookups waited for a processor.
- The recorder first took the node's memory holder, which has the same command line, for a second node. The first run's samples were filtered afterwards.
- One run with a small state did not start, because mapping the generator's heap outlasted its warm-up. It was repeated with a smaller heap.
