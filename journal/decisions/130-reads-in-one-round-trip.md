# 130. Reads in one round trip

## Problem

Raft's ReadIndex takes a follower four hops and ten messages. A read also waits for the previous round, so it paid six hops on average.

## Options

| Option | Verdict |
|---|---|
| Leases | Not built. A paused machine cannot tell that one has expired |
| The reading node asks the leader for its commit index and a majority for its term, at once | Chosen: two hops and four messages |
| A read skips the wait for the local apply if no unapplied entry writes its key | Not built. It would name a version that the node does not hold yet, and the check of its principal depends on that version |

The argument is that of ReadIndex: every answer is sent after the read arrived, so a majority was still in the leader's term by then. Two things that Raft checks on the leader must
now be checked by the reading node. Its membership must be the leader's, and it must discard the answers if any of them shows that a peer has a new incarnation. Each has a test and a mutation.

Only the majority that answered first is asked, and everyone again after 10 ms. A late answer starts Raft's ReadIndex beside the query.

**Wrong guess:** that one unanswered query is enough state. Replacing it lost the answers to an earlier read, which `TestH22DelayedConfirmationAnswersNoLaterRead` showed.

## Figures

30,000 writes and 50,000 reads a second on a quiet machine, with the method of journal 128 and 3 s per setting.

| Setting | CPU per handoff, µs | Read p50, ms | Read p90, ms | Read p99, ms |
|---|---|---|---|---|
| Raft's ReadIndex | 383 | 2.01 | 3.26 | 5.6 |
| One round trip | 392 | 1.42 | 2.54 | 4.5 |
| The same, with rounds 0.4 ms apart | 391 | 1.46 | 2.61 | 6.3 |
| The same, with turns of 0.15 ms for client tasks | 400 | 1.38 | 2.56 | 5.4 |
| The same, with earlier extra workers | 418 | 1.39 | 2.50 | 4.6 |
| Another run: ReadIndex and deferred client sockets | 347 | 2.58 | 4.19 | 7.6 |
| Another run: release 0.1.0 | 553 | 1.83 | | 5.7 |

Shorter rounds are more frequent, so they save no CPU time.

## Both targets are missed

A read costs about 68 µs, of which 20 are its two system calls. The writes alone cost 276 µs per handoff, which is already more than half of 544.

The p99 of 3 ms is missed by about 1.5 ms. A read still needs five wake-ups in three processes, and waits until its node has synced and applied the leader's commit index.
The generator's own lag has a p99 of 0.7 to 0.9 ms. The shares of these three were not separated.
