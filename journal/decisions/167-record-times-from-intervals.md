# Record times from round-trip intervals

## The problem

Release 0.2.0 took record times from one-way readings in heartbeats. A reading has an unknown age, so a delay or a pause looked like a slow clock,
and an estimate passed from leader to leader without an error bound. Each fix added a waiting rule, and seven cases stayed open. No rule can work,
because every fixed wait loses to a longer delay.

## Options

| Option | Result |
|---|---|
| More rules on one-way readings | Rejected; see above |
| Marzullo's intersection over a window, as in TigerBeetle | It has no result while clocks disagree, so writes would stop, and a window joins errors that never overlapped |
| Followers reject late proposals | Raft followers must accept old entries |
| **Order statistics of one round's intervals, and a stored bound** | Chosen. It always has a result once a majority has answered, and says how good that is |

A model reviewer designed the chosen option and checked it on a million random rounds. The implementation differs in five points.

1. **A contradiction widens the interval instead of replacing it.** One round can join two errors, if one clock is corrected and another jumps between their answers.
   Replacing would then put a future time into the ledger for good. The union keeps the lower end, and the next round decides.
2. **A wide interval holds writes for four rounds of 250 ms, once.** The design had each batch wait for a fresh round while the bound is wide. Beside a silent voter a round has no end,
   so every batch would pay a timeout. Counting rounds rather than time makes a pause count as one.
3. **A clock that is provably wrong is excluded.** Without this, two restarted nodes of which one is an hour slow would repeat the newest record's time, where 0.2.0 gave the right time.
   It also keeps the drift allowance from widening the bound after five minutes beside a silent voter. It applies only to a round that is 250 ms old,
   because the first two answers and a record in the future would otherwise exclude the right clock before the third answer arrives.
4. **A jump ahead of the local clock raises the interval's end.** The monotonic clock stops while a machine is suspended, so the jump may be time that has passed.
   The cost is a wide bound if a clock jumps while a voter is silent.
5. **A local clock inside a wide interval is capped, not replaced.** The design fell back to the interval's start, which is 150 ms earlier and would be worse than 0.2.0 on links with a delay of 150 to 250 ms.

## Mixed clusters

Release 0.2.0 answers no rounds, but it returns the context of a heartbeat together with its clock. A new leader measures such a peer with a heartbeat whose context has four bytes, and removes it before Raft sees the response.
Treating one-way readings as intervals without width was considered, and would have kept the old bugs. A new follower among old peers has only its leader's time, as a lower bound.
It therefore raises no alarm for a clock that is ahead until a majority is upgraded or it leads. It still sends its clock in votes and heartbeat responses, which an old leader needs.

## Format

The bound is a varint in units of 250 ms, so the usual record grows by one byte, and by one constant byte in a compressed column. A finer unit would store noise.
Omitting the usual bound would save that byte, but a record alone could then not tell "250 ms" from "none, written before version 3".

A read by time checks only the last record that it includes: the true times of records ascend, so that record's bound also bounds all earlier ones.
It fails if that record can have been written more than 250 ms after the requested time, which the usual bound never allows.

## Measurements

Failover did not grow. `bench --local --fault leader-kill --fault-interval 2s --rate 3000 --terminals 300 --keys 20000 --duration 24s` ran on five nodes with their data in memory,
alternately before and after the change, on a shared 32-core host with a load average of about 23. Each run had 12 kills and passed its checks. The full rate was not measured.

| Build | Median commit gap of each run, ms | Worst, ms |
|---|---|---|
| Before | 3.4, 5.6, 4.8 | 6.2, 7.5, 6.8 |
| After | 3.9, 3.3, 4.4 | 4.4, 6.0, 10.2 |

`TestNewLeaderNeedsNoClockRound` shows the reason without timing: a new leader commits although every clock message is dropped.
The property test passed 2,000 seeds. In a mixed cluster with 0.2.0, the worst of 28 combinations of a wrong clock and a leader was 8 ms from its request.

## The limit

Two of three voters restart, and their clocks differ by 5 s. "A is slow" and "B is fast" give the same readings, the same disks and the same messages, and need different times.
Any choice is wrong by 5 s in one of the two. The earlier time is chosen because a late one would persist, and the record says so.

## What failed

- The first property test required the usual bound after the faults. Two voters whose clocks are 99 ms ahead and behind honestly give 500 ms, so the schedule now ends with exact clocks.
- The simulator found that an answer went to a peer that had been replaced by 0.2.0 since its request.
- The mixed-cluster case could not transfer the leadership on a crowded host, with 0.2.0 too. A paced leader omitted the heartbeat of a progress check because it had just sent entries,
  whose acknowledgements preceded the check. That heartbeat is now always sent.
