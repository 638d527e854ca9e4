# Rejoin: review, exhaustive search and safety argument

A node with an old or empty disk has forgotten votes and acknowledgements, and plain Raft then loses committed
entries. The first implementation of the rejoin protocol had only a randomised model behind it, with incarnation
numbers given. This entry records a separate review of the code, an exhaustive search, and the argument.

## Fault model

- Any number of process crashes and reboots. Messages are lost, delayed, duplicated and reordered.
- A disk is *outdated* from the moment it loses a synced write until its node's poll completes. Fewer than half
  of the disks are outdated at any instant. There is no bound on the number of losses over time.
- Progress also needs each floor to be reachable: a connected node holds a log at or above it.
- Outside the model: reverting the memory of a running process or the witness file, and `force-rejoin`.

## Quorums

With n members, a majority is m = floor(n/2) + 1, and t = n - m. A majority that included the polling node has
at least m - 1 members among its n - 1 peers. A set of q peers meets it if q + (m - 1) > n - 1, so q = t + 1.
Two sets of t + 1 peers also meet, since 2(t + 1) > n - 1: a later poll learns the incarnation that an earlier
one registered. A poll therefore completes with either

- **a current quorum**: t + 1 peers that are not polling, or
- **all peers**, of which the polling ones have run since the previous round, provided that at most t nodes,
  itself included, are known to have an empty, outdated or damaged disk. The first start is the exception: every
  term is the genesis term, and no node that joined before has lost its disk.

| Members | Majority | Current quorum | All peers: known losses tolerated | Peers that may be down during a poll |
|---|---|---|---|---|
| 1 | 1 | none exists | 0 | 0 |
| 2 | 2 | 1 of 1 | 0 | 0 |
| 3 | 2 | 2 of 2 | 1 | 0 |
| 4 | 3 | 2 of 3 | 1 | 1 |
| 5 | 3 | 3 of 4 | 2 | 1 |
| 7 | 4 | 4 of 6 | 3 | 2 |

So with three nodes, a rebooted node waits while another is down, and with one node an old disk is undetectable
after a reboot. Membership is fixed by the genesis record, so no node has an outdated member list.

## Safety argument

A *promise* is a vote or an acknowledgement. It *counts* if a candidate or leader completes a majority with it.
Raft's proof needs two facts about a node that made a promise that counts: it casts no other vote in that or an
earlier term and acknowledges nothing in an earlier term; and it votes for no log that ends before an entry that
it acknowledged. Both hold for a node C that has lost its disk:

1. **With a witness nothing is forgotten.** A promise is sent only after its sync and the witness update. A disk
   with the witnessed incarnation and at least the witnessed sequence holds it. Otherwise C polls.
2. **The new incarnation is above every one under which C made a promise.** Such an incarnation was registered
   with a quorum, which the first phase meets. A peer that lost a registration relearns it in its own poll. If
   the two polls overlap, C discards the report of a peer once any report shows a later incarnation of that peer.
   The number of an aborted poll may be reused, as no promise carries it.
3. **Each majority M with a forgotten promise of C has a member R whose report C used and whose disk was not
   outdated.** For a current quorum this is the intersection above. For all peers: the polling peers ran from
   before the start of the last round until their reports, so those reports describe their disks at that one
   instant, when fewer than half were outdated; M is more than half.
4. **If R made its promise before its report**, the report covers it. C adopts a term at least as high and casts
   no vote in it. C stores a floor at least as high and neither campaigns with nor votes for a log below it. C
   reports both in later polls, so it stands in for its lost promise.
5. **If R made its promise after its report**, R had stored C's new incarnation, and the promise carries it. The
   recipient, which may be R itself, discards C's earlier promises before it counts R's and drops any that arrive
   later. M does not form.
6. Promises *to* an earlier incarnation of C are dropped, so C cannot win with the votes of a forgotten campaign.

A floor is a position, not a copy of the entry, and that suffices: a log that ends at or above a committed entry
holds it, by the same induction over terms as in Raft. If every copy is lost, no leader is elected.

This is an argument, not a machine-checked proof. Step 2 with several overlapping polls has the least evidence.

## Bugs

All six came from reading the code. Each has a test that fails when the fix is removed with `go test -overlay`.

| # | Kind | Execution | Fix | Test |
|---|---|---|---|---|
| 1 | Safety | Five nodes; an entry is on A, B and C. C reboots with an old disk. A does too, answers C while polling, and recovers. Then B does the same. C has four reports without the entry, although only two disks were outdated at a time. | **Protocol:** a report carries a random `StartID`. Without a current quorum, a phase ends only if every polling peer gave the same `StartID` in the previous round; otherwise the round repeats with a new nonce. First start and whole-cluster power loss take three round trips, not two. | `TestPollRepeatsRoundIfPollingPeerRestarted`, and the search |
| 2 | Safety | A crash between a sync and the witness update. The restarted node repeats that write's promise without a new sync, so the witness stays behind, and a copy from before the write passes as current. A WAL reset at start had the same effect. | Update the witness before Raft starts. | `TestWitnessCoversWriteThatPrecededCrash` |
| 3 | Safety | A disk stores the number k of an aborted poll. A replacement disk completes a poll with k. The first disk returns, with k and a higher WAL sequence, and passes as current. | **Format:** `Metadata.Certified` is the incarnation of the last completed poll, and the witness is compared with that. | `TestWitnessRefusesDiskOfAbortedPoll` |
| 4 | Liveness | An aborted poll of A leaves a higher number at B only. B, C and D reboot and discard A's reports as superseded. Only Raft messages would tell A, and polling nodes send none. | **Protocol:** a probe carries `RecipientIncarnation`; a node that is not polling and has a lower one restarts and polls. | `TestProbeTellsPeerThatItIsSuperseded` |
| 5 | Liveness | E misses the polls of C and D, which are below their floors when A and B stop. C and D drop E's pre-votes as addressed to earlier incarnations, and never campaign. | Answer such a pre-vote, like such a heartbeat, with the incarnations. | `TestCandidateLearnsIncarnationsFromNodesBelowFloor` |
| 6 | Liveness | In the genesis term, one lost disk blocked every poll that needed all peers. | Fall back to the rule of later terms. | `TestPollQuorum` |

The alternative for bug 1 was a weaker fault model, with fewer than half of the disks lost during any one poll.
A poll can wait indefinitely, so an operator could not check that condition.

## Not fixed

- **An unreachable floor blocks, even after one disk loss.** A leader has an uncommitted entry; a majority reboots
  and adopts it as the floor; the leader's disk is lost before it replicates the entry. Nothing committed is lost,
  but no leader is elected until `force-rejoin` runs on a majority (`TestUnreachableFloorBlocksUntilForced`).
  Lowering a floor automatically is unsafe as the reports stand: they cannot tell this from a committed entry
  whose copies were lost one after another. Fixed later: reports now say whether a disk is known to be incomplete,
  and `FloorReview` lowers the floor (`TestFloorThatNoDiskHoldsIsLowered` replaced the test above).
- A polling node syncs its metadata for each second-phase probe that it answers, so two polls that both wait in
  that phase write to their WALs every 50 ms.

## The search

`internal/rejoin/model_test.go` puts a minimal Raft around the production `Poll`, `Report` and `Incarnations`;
`search_test.go` visits every state within the bounds, depth first, identified by a 64-bit hash. It checks that a
term has one leader and that a leader holds every entry committed in an earlier term.

Abstractions: one entry per term; a request is delivered only while its sender campaigns or leads; at most one
response is delayed at a time, though a tally holds any number; a report arrives with its probe; an old disk is
the initial one; every step is durable. First start, the witness, pre-vote and progress are outside the search.
The consensus package's handling of messages is restated in the model, and tested by scripted scenarios on real
nodes in `internal/consensus/rejoin_test.go`. The test file gives the exact candidates and fault targets.

No search of the complete protocol found a violation:

| Run | Nodes | Election terms | Faults | Delayed response | States |
|---|---|---|---|---|---|
| CI | 3 | 2 | 1, any kind | yes | 153,093 |
| CI | 3 | 2 | 2, any kind | no | 151,399 |
| CI | 5 | 1 | 1 old disk | yes | 134,245 |
| CI | 5 | 2 | 1 old disk | no | 180,456 |
| CI | 5 | 1, after a commit | 3 old disks in turn | no | 75,438 |
| Large | 3 | 3 | 1, any kind | yes | 1,870,918 |
| Large | 3 | 2 | 2, any kind | yes | 8,459,709 |
| Large | 3 | 2 | 3, any kind | no | 13,577,847 |
| Large | 4 | 2 | 1, any kind | yes | 742,464 |
| Large | 5 | 2 | 1 old disk | yes | 2,156,233 |
| Large | 5 | 1 | 2 old disks, overlapping polls | no | 5,686,889 |
| Large | 5 | 1, after a commit, with a leader | 3 old disks in turn | no | 5,809,677 |

The large bounds run with `go test ./internal/rejoin -run SearchFindsNoViolation -large-search -timeout 30m`; the longest took
221 s. The CI bounds, with the removals below, took 17 s on two cores of a busy machine. They are skipped under
the race detector.

| Rule removed | Nodes | Violation | States visited |
|---|---|---|---|
| Floor | 3 | lost entry | 39,319 |
| No vote in the adopted term | 3 | two leaders | 22,784 |
| Quorum of t + 1 (t accepted) | 3; 5 | two leaders | 6,585; 15,774 |
| Relay | 5 | two leaders; lost entry | 44,860; 61,535 |
| Discounting | 5 | two leaders; lost entry | 66,396; 87,394 |
| Dropping stale responses | 5 | lost entry | 286,385 |
| Simultaneous reports (bug 1) | 5 | lost entry | 1,152 |

Wrong guesses: removing the stale-response rule was expected to give two leaders, but 154,128 states with one
election term showed none. A candidate that learns an incarnation abandons its campaign, so it takes a delayed
acknowledgement to a leader. The three-loss bounds with a leader were meant for CI and have 77 times the states.

## The sequencer and the forwarder

The review found no bug in either. `TestSequencerMatchesSerialExecution` compares outcomes and ledger bytes with
serial execution over 200 seeds, with any prefetch order, delayed apply, rollbacks, truncation, dropped proposals
and duplicates. It does not cover expired request numbers or checkpoint records. The package's tests fail when the
fence check, the eviction check, the ordering of refusals, the overwrite check at eviction or duplicate detection
is removed.

`BenchmarkSequencer`, per handoff, with a map as the store (three runs on a busy machine, so rough):

| Requests per message | Total µs | On the loop µs | Allocations |
|---|---|---|---|
| 8 | 6.0-6.8 | 3.1-3.5 | 10 |
| 64 | 4.4-5.2 | 2.2-2.5 | 8 |
| 500 | 4.0-4.8 | 1.8-2.2 | 8 |

## Two restores around one crash

The review listed this as an untested gap. The process crashes between sync s+1 and the witness update; the copy at
s is restored and is rightly current; the node writes and acknowledges a different s+1; the first disk is restored.
The sequences are equal, so it passed. `TestWitnessExposesDiskOfAbandonedHistory` reproduced it in the simulator:
C, D and E elected a leader without a write that A, B and C had committed.

| Option | Result |
|---|---|
| A checksum of the last write in the witness | Not built. It compares equal sequences only. A start can reset the WAL before it updates the witness, so an abandoned disk can be two writes ahead. The WAL manifest would also need the checksum, as a reset leaves no group. |
| Announce each write in the witness before its sync | Not built. It adds a system call to every commit. |
| **A random writer ID per start, in the WAL and the witness** | Chosen. One more sync per start, and nothing per commit. |

Sequences now compare only under one writer ID, and the writes of one start form one history. The ID replaces the
incarnation in the witness, so it also covers bugs 2 and 3. A start first records the old and the new ID in the
witness, then stores the new one in the WAL, then drops the old one. A crash between these steps thus forces no
poll (`TestCrashDuringStartKeepsDiskCurrent`).

Wrong guess: ignoring the ID was expected to fail the reproducing test. It did not, because the write at start
already raises the sequence above that of the abandoned disk. That test fails without the write, and
`TestWitnessExposesReplacedDisk` fails without the comparison.

## Scripts and mutations

The scripts for H17 to H32 and for the rejoin cases found no other bug. Of the first 30 mutations, three survived,
and each showed a weak script. One is the wrong guess above. In the second, the probe of the rejoining node reached
the leader directly, so the relay was never needed. In the third, the isolated leader ran for 60 ms, and at one
1 MiB batch per 2 ms it never reached its 32 MiB limit.
