# Each member declares the versions that it holds

**Problem.** Nothing recorded what a member held, so a member that did not answer counted as a holder of the whole ledger. One dead voter made every rebuild,
replacement and removal read the whole archive, which a model reviewer estimated at eight days after a year. For the same reason the removal of a learner
[could not be checked](../bugs/learner_removal_discards_last_copy.md): a learner that had never started looked like one that had copied everything.

**Decision.** One system key maps each member to the first version that it may have. A member that answers is asked, as before, and one that does not is taken to hold its declared range.
That single rule replaced three kinds of silence (awaited, assumed holder, unreachable), the 30 s waits for them, and the recursive probe.
`checkRemoval` decides an operator's removal, the end of a replacement and the leader's removal of a lost member.

## Measurements

Five nodes, 64 MiB chunks, a `local_retention` of 64 MiB, and an in-memory S3 mock that counts each node's requests. The counts end when the node is ready, and include its polling.
Each cell is one run, on a machine that other tests shared, so the times are only indicative.

| Node | Archived chunks | 0.2.0: requests | MB | Ready after | Now: requests | MB | Ready after |
|---|---|---|---|---|---|---|---|
| Wiped, all peers up | 9 | 34 | 10 | 1.1 s | 34 | 18 | 1.1 s |
| | 29 | 60 | 30 | 4.7 s | 60 | 10 | 2.1 s |
| Wiped, another voter dead | 9 | 166 | 618 | 3.5 s | 39 | 22 | 1.1 s |
| | 29 | 456 | 1,891 | 10.8 s | 74 | 14 | 1.3 s |
| Replacement of a dead voter | 9 | 181 | 611 | 2.6 s | 75 | 53 | 1.4 s |
| | 29 | 483 | 1,757 | 13.4 s | 92 | 15 | 1.7 s |

The dead voter left after 33 and 39 s with 0.2.0, and now after 1.6 and 2.0 s. In this run no write followed its death, so its range had no pruned chunk.
The requests still rise from 34 to 60 with all peers up, in both builds. That part does not depend on a dead member, and its cause was not examined.

`TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger` repeats this with 256 KiB chunks and a retention of 0, and bounds the reads by the declared range. One run gave:

| Archived chunks | In the union of the ranges | Rebuild: requests, MB | Replacement: requests, MB |
|---|---|---|---|
| 43 | 17 | 78, 3.2 | 100, 2.6 |
| 118 | 19 | 84, 3.4 | 126, 2.6 |

## Options

| Option | Verdict |
|---|---|
| One floor for the whole cluster, which only rises | It needs no lowering, since nobody can copy what nobody holds. But one node with a large retention makes every removal read that much, and it does not tell a learner that never started from one that has copied |
| A record kind, or a field of the membership record | A system key needs no change of format or of either verifier. A membership record costs three commits and signatures |
| One key per member | The rows of removed members would stay. One key with a condition drops them, and conflicts are rare |
| The check inside the leader's change coordinator | The forwarded request has neither a timeout nor `--disk-lost`, and a leader of 0.2.0 would not run it. The node that receives the request has both, and ties its result to the membership version |
| An explicit empty declaration at `member add` | It costs a record even for a refused addition. A learner without a declaration counts as empty instead, and finalizing waits until no learner from cluster version 2 is left |
| Raising on a timer | An idle cluster must add nothing. The threshold of 1,024 versions also keeps the declarations' own records from sealing chunks and causing more |

## What went wrong first

The first version let a copying node consult its own copy of the declarations. The case still failed: the learner had copied a store from before its own addition, found no entry
for itself, and took "may hold everything" as permission. That default is safe for a check and unsafe for a copy. A copying node now always asks a peer, which reads the declarations linearizably.
That also works while the node's replica is closed, or reaches the leader only through a relay.

## Limits

- A voter that no peer can connect with a leader copies without lowering, because the cluster may need it to elect one. It lowers its declaration within a second of having a leader.
  The same holds for a node that starts from an old disk, and for a learner of a young cluster that receives everything from the log. If it dies before that, its removal does not check those chunks.
  No design avoids this while there is no majority: nothing can be committed, so the other members' state is the same whether or not the node has copied.
- A member that stays dead keeps its declaration, so its range grows with the writes since its death.
- A member counts as connected if one of this node's peers is connected to it. Release 0.2.0 also followed longer paths. The answer now decides only whether `--disk-lost` and `accept_loss_through` apply to it, and when the leader starts its check.
- In both builds, the script's `member remove --disk-lost` directly after a kill was refused once, because two or three running voters missed the leader's check of 500 ms. The cause was not examined.
