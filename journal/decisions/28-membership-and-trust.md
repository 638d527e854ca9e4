# Membership changes and the chain of trust

Members were fixed by the genesis record, and so were the keys that sign checkpoints. A change must switch two things
at one point of the log: Raft's voters and the signers. An auditor has only `trust.json`, so the old keys must vouch for
the new ones, and the death of one node in the middle must stop neither writes nor checkpoints.

## Where the old voters sign

These options were compared on paper; only the last was built.

| Option | Result |
|---|---|
| The record carries the old voters' signatures, collected before it is proposed | A proposal that never commits leaves a valid certificate. For 4 to 3 voters, 2 of the 4 current keys could then sign a history |
| Raft switches at the record, and the old voters sign afterwards | For 2 to 1 voters, the removed node acknowledges and dies. Writes go on, and no checkpoint is ever valid again |
| As above, with a Merkle inclusion proof of the record in an ordinary checkpoint | The same, and a link of the chain needs the tree of a chunk that may be archived |
| **The record has no effect. Raft and the keys switch at a checkpoint of the old voters that names its leaf hash** | Signing needs exactly the majority that a commit needs. A link is one record and one note, and verifies without chunks |

The handover is a C2SP checkpoint with one extension line, so signing, collecting and encoding it is the existing code.
Its tree size is the record's version, which makes the signers a function of the tree size. A receipt therefore needs
the chain and nothing about positions.

The cost is three commits per step, and learners take the same path although their keys do not count: one rule for the
auditor and one code path.

## The parallel audit

A chunk's signers depend on all earlier chunks.

| Option | Result |
|---|---|
| Verify signatures when the chunks are joined | Serial. A quiet ledger has a checkpoint after each transaction, and a chunk then holds tens of thousands |
| A first pass for membership records | Reads everything twice |
| **Verify with the keys known when the chunk starts, and again if they have changed when it is joined** | Chosen. A change costs a second read of the chunks in flight |

`--resume` reads no earlier chunk, so a kept checkpoint carries its chain. The store keeps the chain in each flush
point's metadata, which catch-up already copies. It grows with every change and is never pruned.

## What etcd's Raft leaves to its caller

| Behaviour, from `raft.go` | Consequence |
|---|---|
| A configuration change proposed while one may be unapplied becomes an empty entry, and the call succeeds | The speculative state would be ahead of the log. Validation is off; a handover is proposed only from an applied membership record, which implies more |
| A node does not campaign while a committed change is unapplied, judged by entry type | The handover's entry must have that type, and the commit index must be as durable as the entries. The WAL writes both in one group |
| A sole voter answers ReadIndex at once, even before it has committed in its term | The replica guarded its own reads only. With a learner, a forwarded read was stale after a restart (`TestLearnerReadsNothingStaleFromARestartedSoleVoter`) |
| A removed leader steps down with entries that no voter has | With two voters the other could never get its vote. A leader transfers leadership instead of proposing its own removal |

Discounting a rejoined node's acknowledgements removes and adds it locally. Unchanged, that would have made a learner a
voter on the leader alone.

## Requests

A request is state-based: the entry node repeats it until its own applied membership shows the result, so it needs no
row in the request table. The leader promotes learners and removes replaced nodes by itself, from the committed
membership, so the operator's command may exit and the leader may change.

**Bug, found by 2 of the first 1,000 seeds.** A deposed leader refused a request from outdated members ("node ID is 5,
expected 4"). The first design treated a refusal as harmless because it changes nothing. It is a read, and the entry
node now confirms the leader with a linearizable read before it passes a refusal on.

A removed node that was down learns nothing from the log. Answering it by message would require dialling an address
that a replacement may have taken, so the peer port's refusal tells it.

## On real processes

All runs shared a busy 32 vCPU machine, so the times are indications.

| Run | Result |
|---|---|
| `chaos --members --rate 2000 --terminals 100 --keys 10000` for 40 to 45 s: 5 nodes with TLS, 3 with an archive, 7 with both | Every check passed, with 109, 136 and 113 faults. The first run added, promoted and removed 32 nodes |
| Five nodes at 4,000 tx/s for 10 s, one run each: without a change, and with the leader replaced twice | Longest commit gap 11.0 and 11.2 ms; longest wait 21 and 18 ms. A replacement took 0.8 s with 20,000 keys |

Not measured: a change at 30,000 tx/s, and a learner that copies 200 GB.
