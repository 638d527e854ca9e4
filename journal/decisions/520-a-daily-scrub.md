# 520. A daily scrub

**Problem.** The scrub read a store once an hour, whatever its size. At 200 GB that demanded 55 MB/s, and a pass over the rows costs 26 CPU minutes ([326](326-the-time-of-a-rebuild.md)). It also ran beside a rebuild and during an overload.

| Question | Option | Verdict |
|---|---|---|
| The rate | An hour's pass once a day | The same 14% of a node, in an hour that nobody chooses |
| | One node at a time | It needs agreement, and the slowest node decides the p99 anyway |
| | **8 MiB/s, or what a pass needs to end in 20 hours** | Chosen. Stores of up to 30 GB keep their rate |
| Load | A lower rate | The rate is already low, so only a pause gains anything |
| | **Pause while a peer holds a lease, small commits are late, or the process uses 75% of its cores** | Chosen, for large stores only. Every member has a lease during a rebuild |
| Starvation | A share of the time during each pause | It would always run beside a rebuild |
| | **No pause once the last pass is a day old** | Chosen. That age is in `scrub.json`, so restarts do not reset it. An overdue pass also takes the former rate while the node is not busy, which covers a wrong estimate of its size |
| The tables that a pass retains | Hash the rows of a new state in each key range | The digest is one sum over one state, so nothing could be compared |
| | **Take the former rate when space is short** | Chosen. A full disk ends the pass, and a pass of a day could otherwise never end there |

**Gain.** It is computed, since no store here was large enough. At 200 GB all passes together read 8 to 17 MB/s instead of 55, depending on how many of the three kinds run. The pass over the rows takes 26 CPU minutes in 14 to 21 hours, or under 0.04 cores on average and about 0.06 while it runs, instead of 0.43.
`TestStorePassEndsWithinADayAndNoLoadStarvesIt` simulates the schedule for stores of 1 GB to 2 TB.

**Cost.** Damage to a large store that no read meets is found within a day instead of about three hours, and within two days on a node that is always busy. An overdue pass runs beside a rebuild too, at the low rate.
The pass over the rows retains replaced tables for about ten hours instead of one, so a node under full load should expect a whole second copy of its store.
The voters' daily comparison still reads the state within an hour, because all of them retain it meanwhile.
