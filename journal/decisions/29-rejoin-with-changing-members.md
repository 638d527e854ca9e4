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

## Simulation

`TestRandomMembershipChanges` adds an operator to the random schedules: overlapping additions, replacements, removals
and transfers on clusters that start with 1 to 7 nodes. Half of the disk losses also lose the roster file where the
fault model allows it. The simulated transport dials only known addresses.

| Run | Seeds | Membership records | Failures |
|---|---|---|---|
| First | 1,000 | 21,596 | 2: a refusal from a deposed leader ([28](28-membership-and-trust.md)) |
| After that fix | 5,000 | 110,472 | 0 |
| With faults aimed at each handover: withheld entries and held Apply stages | 2,000 | 33,227 | 1: the deadlock below |
| The same after that fix, from seed 5001 | 3,000 | 50,151 | 0 |

Wrong guess: 5,000 clean seeds were taken as enough. Faults at random times rarely fall into the few milliseconds in
which nodes disagree on the members.

**Deadlock, seed 1835.** Voters {3, 4} remove node 3. Leader 4 sends an entry after the handover, commits the handover,
and crashes before it syncs either that entry or the commit index. Node 3 has applied its removal, so it does not
campaign. Node 4 still needs its vote, and is refused for its shorter log. A leader that never removes itself had been
expected to rule this out; asynchronous writes give a follower the longer log too.

| Option | Result |
|---|---|
| Propose nothing while a handover is uncommitted | Stalls writes at each change, and a new leader's empty entry has the same effect |
| A removed node votes regardless of logs | It may hold a committed entry that the candidate lacks |
| **Nodes without a leader announce their applied position with the roster** | Chosen. A node whose log holds that position commits it. It also covers a promoted learner that has the longer log and does not know that it votes |

Of the first 14 mutations, three survived and three failed in another way than intended. All six were weak scripts or
badly written mutations: one script accepted a write that a later leader had committed, and in another the learner
never received the entry that the stale read needed.
