# 55. Finalizing an upgrade

## Problem

The fixes after 0.1.0 change formats, and operators cannot stop 300 clusters. Release 0.1.0 was written without upgrades, so its
reaction to anything new is fixed. I read its source for each case:

| New thing | What 0.1.0 does |
|---|---|
| Another value of the peer protocol header | Refuses the connection |
| An unknown HTTP header | Ignores it |
| An unknown message kind, or bytes after a known message | Drops the message and logs a warning each time |
| An unknown field in a status, inventory, roster or archive object | Ignores it |
| An unknown key in `config.toml` or `trust.json` | Refuses to start |
| Another `format_version` in `identity.json` | Exits before it opens any other data file |
| An unknown record kind in a committed entry | Writes the marker `diverged`, and asks for an empty disk |
| An unknown record kind in a chunk | Returns the error class of a corrupt ledger, which starts a repair |

The last two rows set the goal: an upgrade record must never reach a 0.1.0 process, or a directory that one would open.
`identity.json` is the only clean refusal, so it must change before the record enters the node's WAL, and not when the record is applied.

## Options

| Option | Weakness |
|---|---|
| Raise the version by itself once all members are new | The last restart would end the chance to go back |
| The leader checks the builds and proposes; each node marks its directory at apply | A node that is killed between the WAL sync and the apply, and goes back, marks itself diverged |
| Two phases: every member marks its directory and acknowledges, then the leader proposes | It needs two more messages, and does not cover a member that loses its disk after its acknowledgement, or a later learner. Those need a check at connection time anyway |
| A durable minimum version that every handshake carries | It replaces each data stream once per upgrade |

I designed the third option first, and dropped it on seeing that its connection check alone is sufficient. Only the last was built,
so the others have no numbers. The receiver writes the sender's minimum before it accepts a stream or reads a response. A sender
whose minimum is higher than at its handshake ends that data stream instead of sending. This one rule covers followers, empty and
restored disks, learners and catch-up. The commit path gains one atomic load per message and per round.

Control streams stay open, because the end of one starts an election and they carry no record.

## Consequences

- The point of no return is the leader's write of its own minimum, slightly before the commit. Any leader whose minimum is above the
  active version proposes the record without a request, once all members are connected. An interrupted upgrade therefore completes.
  Such a record has no principal, because only the first leader knew it.
- That write is in no log. A later leader can find a member down and refuse, although the earlier leader will spread its minimum when it
  returns. So a node does not pass on a refusal from a later term than the one that it first sent the request in; the request times out.
  A *new* request, sent while that leader is still down, is refused. The guide therefore says not to go back after a timeout.
- The request is a kind of membership change. That orders it with additions and removals, and reuses their forwarding and refusals.
  A node does not forward it to a 0.1.0 leader, which would drop it; it refuses in that leader's name.
- The upgrade record ends its batch and is a flush point, so no delta holds transactions of two cluster versions.
- The chunk header keeps format 1. An auditor's 0.1.0 binary thus reports "unknown record kind 6" and not "unsupported format". Starting a
  chunk with a new header at the record would fix that message, but would make chunk boundaries depend on record kinds in both verifiers.

## Not covered

An operator who deletes `identity.json` of an upgraded directory and starts 0.1.0 gets past the refusal. In one trial, it then exited on
the store's format version and left the open chunk unchanged. Before the flush that follows the record, it would report damage or divergence.
