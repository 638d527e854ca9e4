# 1. How speculative apply interacts with rollback

These decisions were made before the code, and written down before it first ran.

## The problem

The leader gives a transaction a version and lets the next one read its writes before a majority has
agreed. When leadership is lost, some suffix of those transactions will never commit, and the leader
does not know which. Everything computed from them is then suspect: the writes, the next version, the
record of request IDs, refusals that they caused, entry sizes, tree leaves, snapshot flags, waiting clients.

CCF, TiKV, Kafka and CockroachDB have reported about twenty bugs of this kind. Read side by
side, they have three shapes:

| Shape | Examples | What removes it |
|---|---|---|
| A step reads under one term and acts under the next | CCF #8242 (F1), TiKV #1317 | One owner for Raft and speculation; a fence on the only step that runs elsewhere |
| A side structure is updated speculatively, and its undo races or is forgotten | CCF #8243 (F2), #8244, #8245, #8223; Kafka #12747 | Do not update it speculatively |
| An answer escapes before what it depends on commits | CCF reads, Kafka #13799 | Reads see committed state only; refusals are logged |

## Options

1. **CCF's way:** apply to the real store from many threads, and undo on rollback. Each structure needs
   its own undo and its own fence. Every bug above is a missing one. Rejected.
2. **No speculation:** log the request and evaluate it at apply, as etcd does. Simplest, but every replica
   then reads the store for every transaction (five times the disk reads at 200 GB), serially, and a refused
   request's values are in every WAL. Speculation is also a requirement. Rejected.
3. **An overlay that one goroutine owns** (ZooKeeper, KRaft). Chosen.

## The design

- All speculative state is one Go value, `speculation`. Rollback sets the pointer to nil and increments the
  epoch. There is no undo code, so no field can be left out of it.
- The leader records no sizes, boundaries, leaves or snapshot flags. Replicas derive them from committed
  records. F2's stray size has nowhere to go.
- Prefetch is the one step outside the loop. It carries the fence and the applied index at its start. The
  overlay keeps every batch after the oldest such index, so "overlay first, else the prefetched value" is
  always the latest value (H19).
- Rollback tells no client that anything failed, because a proposed batch may still commit (H11). Entry nodes
  resubmit, and the replicated request table gives the first outcome.

## Where this departs from the design document

- **No projected sizes.** Invariant 2 lists them as speculative state. Nothing needs them once boundaries are a
  function of committed records.
- **A stale prefetch is dropped, not re-evaluated by the leader.** The entry node resubmits on every change of
  leader or epoch anyway. One path back into the sequencer is easier to check than two.
- **The snapshot point is itself a record.** The design records the digest "also when an election intervenes",
  which suggests a later record and a rule for a leader that inherits the debt. Here version 50,000 *is* the
  snapshot record, appended in the same batch as version 49,999. The cost is that the leader keeps the state
  digest speculatively: one SHA-256 per write on the loop. The gain is a cross-check, since every replica
  recomputes the digest and stops if it differs.
- **Prefetch keeps verdicts, not values.** A transaction may test 1,000 keys of 1 MiB each. Keeping one boolean
  per condition and one hash per write bounds memory by the request's size.
- **Raft never installs a snapshot.** A node behind the WAL closes its replica, copies files and reopens.
  H26 (install racing with apply) cannot occur, and recovery has one path instead of two.
- **Streams are ordered by sending one group at a time**, all unanswered requests in one message. The
  alternative was a sequence number per link with gap detection, which pipelines across groups but needs a
  protocol for every way that a message can be lost. A group of 1,000 per round trip is enough.
- **Reserved request IDs obey the 1,024 limit.** The design exempts them, which needs a second eviction rule on
  every replica. The entry node instead uses as many reserved client IDs as it needs.
- **The leader answers at commit, before its own disk or store has the batch.** Three of five disks decide the
  wait, whichever they are. Reads wait for apply through ReadIndex, so they still see the write.

## What I read in etcd's Raft (v3.7.0) that shaped the code

- `MsgVote` leaves in `Ready.Messages` before the term is durable (H29). It is held with the WAL write.
- `Progress.Match` cannot be lowered, yet a rejoined node's acknowledgements must stop counting. Removing and
  re-adding the voter locally resets it, but removal calls `maybeCommit` with a smaller configuration: harmless
  from five voters to four (still three needed), wrong from four to three. A placeholder voter is added first.
  The alternative, an election per rejoin, costs every client a delay.
- A follower that is never ticked stays in its lease for ever, so `ForgetLeader` and `Campaign` give full
  control of election timing, and the simulator needs no hook into Raft's random numbers.
