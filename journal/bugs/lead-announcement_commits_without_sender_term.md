# An announced commit index causes a false acknowledgement, but no false commit

A lead from a model's reading of the code: `HandleAnnouncement` raises the commit index without adopting the sender's term, and Raft answers any `MsgApp` below its commit index with that index, without comparing entries.
A model developer reproduced the false acknowledgement in a temporary test of package `consensus`. The code is unchanged.

## Schedule

Five voters have committed index 3 in term 2.

1. Leader 1 appends six entries of 1 MiB, 4 to 9, which only node 2 receives. Node 1 restarts.
2. Nodes 3 and 4 elect node 5 in term 3. It appends entries 4 to 12, which nobody receives. Its heartbeat brings node 2 to term 3, and it is paused.
3. Nodes 3 and 4 elect node 1 in term 4. It commits index 10, and has applied index 6, of term 2.
4. Node 2, without a leader, receives that position as an announcement and commits index 6 in term 3. The test set `KnownMembership.Previous` and called the handler directly; it changed no members.
5. Node 5 resumes and reaches only node 2, which acknowledges index 6, although their entries 4 to 6 differ.

Node 5 recorded `Match=6`, kept commit index 3, and stepped down at its quorum check. After the partition ended, every log had the entry of term 2 at index 6.
The result was the same when the log of node 5 ended at index 4, below `Match`. Without step 4, node 2 stored and acknowledged all entries of node 5, which committed nothing either.

## Why no schedule gives a false commit

1. The receiver commits only a position that its log holds and the sender has applied, so its own committed prefix is correct.
2. A leader of term T has every entry committed in a term up to T. An acknowledgement to it is therefore false only if a later term has already committed an entry that it lacks.
3. Suppose that this leader completes a quorum with false acknowledgements. Each of their senders accepted its `MsgApp` in term T after that commit, and each response passed the leader's term and incarnation checks.
4. Those checks do not depend on the commit index. Had the announcements been lost, the same nodes could have stored the leader's entries and completed the same quorum with true acknowledgements.
5. That would be a conflicting commit without any announcement, which Raft and the rejoin rules exclude: each quorum of that leader contains a node that has left term T without acknowledging those entries.

A second reader found a gap in step 4: `Match` may exceed the leader's log, so it can cover entries that the leader appends later, which the follower could not have stored.
The gap closes if the step is applied to the leader's first entry of term T, which exists before any `MsgApp`. Raft commits only an entry of term T, so every member of such a quorum has acknowledged at least that index.
With true acknowledgements the same quorum would have committed that first entry, and every later leader would hold it. The follower's committed prefix would then include it, and has no term above T, so it is a prefix of this leader's log and the acknowledgement is true.

The argument assumes the safety of membership changes and of rejoins, and so excludes a forced rejoin. It does not depend on the sender's build.
Reads count terms and heartbeat responses, not `Match`. A heartbeat carries at most the leader's own commit index, and `replicatedIndex` is the minimum over all members, including those that have left term T.

## Remaining cost

If the stale leader's log extends beyond the false `Match`, it repeats the append after `Match` for each rejection, without a delay, until a message is lost or it steps down.
The test's network has no latency, so the first run did not terminate; the second limited the messages per tick.

The term of the announced position would not prevent this: a node whose log holds that position already has at least that term.
The sender's current term needs a new message format, since `DecodeAnnouncement` rejects trailing bytes. A leader that cannot commit does not justify one.

By reading, a catch-up gives the same state without an announcement: `loadLogEnd` takes the commit index from the copied store, and the term only from its last entry. A term in the announcement would therefore not suffice.
A follower could drop each `MsgApp` below its commit index that it cannot verify, but a current leader that needs this follower for its first commit would then never advance.
A complete remedy adds the term of the acknowledged entry to each response, and has the leader compare it. That changes every acknowledgement in order to end a loop that the quorum check already bounds, and was not attempted.
