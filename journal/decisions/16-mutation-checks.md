# 16. Hazard scripts and mutation checks

## The problem

A test of a race can pass because it never reaches the race, or because it checks nothing that the race breaks.
Each hazard script therefore asserts that it reached the hazardous state, and `go run ./internal/mutation` removes
the mechanism and requires the script to fail. This entry covers the runner, H1 to H16, F1 and F2.

## Options

| Option | Verdict |
|---|---|
| Fault switches in product code | Rejected: they would ship, and each adds a branch to the commit path. |
| Patch files on a copy of the tree | Rejected, not built: context lines break whenever neighbouring code is tuned. |
| Generated mutants of every operator | Rejected, not built: the defects of interest are several edits at once, and F2 is an addition. |
| Exact-string edits through `go test -overlay` | Chosen. |

A mutation names one test and text that the failure must contain. "Any failure" is too weak, as the second wrong
guess below shows. The runner first requires that each named test exists and passes unmutated. Plain `go test`
checks only that the edits apply (0.02 s). A run of 72 mutations took 152 s and 620 CPU-seconds, three at a time
on a loaded machine. The scripts themselves mostly take about 0.1 s, so compiling and linking dominate.

## The fence checks back each other

Removing one check rarely gives a wrong answer, so the table removes them cumulatively.

| Removed | Observed |
|---|---|
| Prefetch fence | A request of an earlier term is read again and executed after its client timed out. Legal, but unintended. |
| ... and the check of the prefetch's read index against eviction | Lost update: a compare-and-set commits although its condition is false. |
| Rollback at an election, in the F1 script | `Propose` refuses the stale term and the leader rolls back. All invariants hold. |
| ... and the term check in `Propose` | The replica stops: `batch term is 2, expected 4`. |
| ... and the term and record ID checks at apply | Transaction 2.5 commits after nodes reported it invalid. |
| Rollback at an election, with a batch in flight (H12) | A client is told "committed" for an overwritten entry. **No second check covers this.** |
| The wait for the inherited log | The replica stops: `batch first version is 5, expected 506`. |
| ... and the first-version check at apply | A refusal from outdated state is answered. |
| Retention of writes for a running prefetch | The prefetch is repeated. |
| ... and the read index check | Lost update. |
| The pause in proposals during a transfer | Raft returns `ErrProposalDropped`, the leader rolls back within its term, and all invariants hold. |
| ... and that rollback | The replica stops at the first-version check. |

The checks in `Propose` and at apply never fire while the earlier ones work, so each also has a direct test.

## F1

With no rollback at an election and none after a refused proposal, the leader of term 4 accepts four dependent
writes as 2.5 to 2.8 and replicates none. That is CCF's failure: replication refuses the term, and the write stays
applied. Here they are reported as accepted, not as committed, since that answer still waits for the log.

## F2

No fence can be removed to cause F2, because no size is recorded speculatively. The mutation adds CCF's mechanism:
the leader queues sizes when it proposes, and the chunk boundaries consume the queue. The old leader's chunk files
then have other version ranges than the recomputation; one rollback is enough. As a control, run once by hand, the
same mutation with the queue cleared at rollback passes both tests. Snapshot points do not shift even then,
because they are a function of the version.

A log entry is replicated as a whole, so a rollback cannot split one. The script has 500 transactions in flight
and ends an entry at the tested position, for all 501 positions: the prefix reaches the followers unacknowledged,
and the rest stays on the leader. It uses three nodes, 4 KiB chunks and a snapshot every 211 versions. Each of 25
clusters takes 20 or 21 rollbacks, so a stray size would persist. Total: 13 CPU-seconds.

## H4, H5 and H15

A replica cannot get `ErrProposalDropped`: it sets no limit on uncommitted bytes, never removes itself, and does not
propose during a transfer. H4 and H5 inject the error through the sequencer's `Propose` option. The replica's own
handling of it runs only under the mutations above. H15 does not require the request table in the state digest,
which the design excludes; it checks catch-up, refusals, and expiry by the log and not by a follower's clock.

## Bugs found

None in the product. The scripts also passed with 100 other scheduler seeds (F2 with 21 of its positions).

## Wrong guesses

- H3 first counted discarded records while one was still in flight. The script was wrong; the assertion moved.
- The aborted-transfer script first used a resigning leader, which starts another transfer as soon as one is
  aborted. Its two mutations then failed by a timeout, which shows nothing about rollback. A stalled apply stage
  causes exactly one transfer.
- I expected a duplicate execution to appear as a second record. The checker sees the second acknowledged ID first,
  because the leader answers before any replica applies.
