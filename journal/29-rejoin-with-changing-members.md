# Rejoin with changing members

[10-rejoin.md](10-rejoin.md) assumes that every node knows the members. A node with an old or empty disk now knows an
old list, and a quorum of that list need not meet the majorities that counted its forgotten promises. With three
members grown to five, the first three would elect a leader without a write that nodes 3, 4 and 5 committed.

K is a membership, K' its successor, n the number of voters, m = n/2 + 1 and t = n - m.

## Which membership a node reports

| Option | Result |
|---|---|
| The applied one | Wrong. A handover commits on logs, and a quorum may have applied none of it (`TestUnappliedHandoverIsReportedToAPoll`) |
| The one whose handover it signed, stored before the signature | A signature would become a promise, and need the incarnation rules |
| **That of the newest handover in any log that it has heard of, stored in the same WAL write as the entry** | Chosen. The acknowledgement is the promise, and is already covered |

In plain Raft an uncommitted change may be truncated and replaced by another. Here a handover exists only for a
committed membership record, which every leader completes. Rosters therefore form one sequence, and merge like incarnations.

## Argument

1. **A completed poll has the newest roster that matters.** If the handover of K' committed, a majority of K
   acknowledged it. A quorum of K meets that majority, as for any entry, and the peer reports K' or later. A peer that
   lost its disk has relearned it in its own poll. The poll adopts it and continues with the voters of K'.
2. **K' alone does not suffice at first.** A node that holds the handover but does not know it committed still campaigns
   under K. For {A, B, C} plus D, {B, D} is a quorum of K' for C, and misses the majority {A, C} of K. So a poll needs a
   quorum of both.
3. **K ends with the first checkpoint of the new voters.** Its leader had applied the handover, so a majority of K'
   holds it, each with a durable commit index past the handover. A candidate under K lacks that entry, and every
   majority of K meets that majority. Without this step a cluster shrunk to one node could never reboot.
4. **Incarnations cross a change.** A voter's quorum and the voter itself are a majority of K, and so meet every majority
   of K'. A learner is not in K, so it needs m peers, not t + 1; they differ for even n.
5. **A floor review uses the smaller of the two voter sets.** Every majority of either set has at least t + 1 members in
   it, and only its members can be elected whether or not the handover commits. A floor that only the other node
   holds would otherwise block every election.
6. **A new member starts no ledger.** The exception for a first start requires that no roster is known, and a new
   member completes no poll before a roster names it.

| Voters | Quorum for a voter | For a learner |
|---|---|---|
| 1 | none exists | 1 |
| 2 | 1 | 2 |
| 3 | 2 | 2 |
| 4 | 2 | 3 |
| 5 | 3 | 3 |
| 6 | 3 | 4 |
| 7 | 4 | 4 |

This is an argument. The exhaustive search still has fixed members.

## Limits

- Step 1 needs fewer than half of the disks outdated in each membership that the poll passes through. A cluster that
  began with one node fails that at once: that node, restored to its first day, would be a quorum by itself. So the
  roster is also written beside `config.toml`, and the start is outdated only if that directory is restored too.
- If all nodes reboot before a removal is settled, the poll needs the removed node. It keeps answering until a peer
  holds the settled roster durably.
- A node may know only members that have left. The others announce the roster to silent members, and the peer port
  accepts that one message from any node of the ledger.
