# Refusing 0.1.0 and 0.2.0-dev

## Problem

Release 0.2.0 served beside nodes of 0.1.0 and of 0.2.0-dev. Thirteen of its 59 open cases needed one of those binaries, and nine of them lost data or answered wrongly.
The faulty code ran in the old process, so no change to the new one could close them. Several fallbacks had bred bugs of their own: the guess of a member's CA needed membership proofs,
and those had five cases.

## What a node refuses

| Peer | How it is recognized | Why not otherwise |
|---|---|---|
| 0.1.0 | It sends no `Ledger-Max-Cluster-Version` | |
| 0.2.0-dev | `Ledger-Release` | It states the same cluster versions as 0.2.0, so only its name tells them apart |
| Any release, at cluster version 1 | The minimums of both nodes are 1 | See below |

The first idea for the last row was to refuse a peer whose minimum is 1. That is wrong: a node with an empty disk takes its minimum from the genesis record, so in a ledger that
began with 0.1.0 every wiped node says 1. The second idea was to start every node of this release at minimum 2. A peer of 0.2.0 would adopt that minimum, and its leader would then finalize version 2 of a
live cluster without a request or the check of `ca.crt`. The rule that remains refuses a pair only if neither node has left version 1. A wiped node learns the minimum from any member that has a disk.

The refusal comes before either minimum changes, and both logs show it with the upgrade step. One trial with each real binary (0.1.0, 0.2.0-dev at version 2, 0.2.0 at version 1) replaced one of three nodes.
That node never became ready, the other two committed, no `identity.json` changed, and with its old binary the node served both writes again. The tests use the recorded headers.

## From version 1 to version 3

An offline command cannot append the upgrade record, which needs a majority. So `upgrade migrate` raises the minimum on each stopped node, and the leader commits the record as it does after any
interrupted finalize step. Raising the minimum to 3 would save the operator one command. It raises it to 2, so that version 3 has one entry, with all checks of the finalize step.

## Backups

Release 0.1.0 could not restore a location that held any object from after the finalize step, so 0.2.0 demanded `--upgrade-location`, and gave an old job the records without a snapshot.
A first trial showed that 0.2.0 restores `--to` an earlier version from a location with records of version 3, so the flag and its marker were deleted. That was wrong: the trial ran before version 3 had record formats of its own.
With time bounds in the records, `old_restore_after_later_backup` failed with `unknown record kind 132`. A larger run, whose restored version was many chunks before the upgrade, still passed. The last backup before a finalize step usually ends in the same chunk as that step.
The guard is therefore back, with one marker per cluster version. Only its search for locations that 0.2.0-dev had continued without a marker stays deleted; such a location needs the flag once.
Writing later records where 0.2.0 does not look would need no flag, but a second layout for every reader.

An old job is now refused with status 400 before it writes. `upgrade_required` would be the natural code, but released commands retry its status 409 until their outage timeout.

## What was deleted

- The check of a sender's CA at version 1, membership proofs, and the signature of a TLS certificate by a member's key. No stored data holds such a signature.
- The second copy of frames after a root mismatch. Only 0.1.0 sent frames that it had not authenticated; `peer_frames_mark_intact_node_diverged` passes without it beside 0.2.0.
- The time limit on the pending hash of a voter that reports no stall, unsigned snapshots in archives and backups, and the checks of whether a peer knows a message.

One mixed-cluster case needs an operator. A node of 0.2.0 on an empty disk, in a ledger that began at version 1, asks for a proof from members whose CA it has not seen, if it can dial none of them.
This release sends no proof, so that node must start with the new binary.
