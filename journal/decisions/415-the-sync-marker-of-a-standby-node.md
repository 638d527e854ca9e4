# The sync marker of a standby node

**Problem.** A standby node's disk cannot show that the node has never been a member of the promoted ledger, since it may be an older copy or a new installation.
Trusting it lost a confirmed write, and let two forgetful nodes decide a second history. Distrusting it after each restart stopped a running majority.

## Options

| Option | Result |
|---|---|
| Trust the process that receives the decision, as 0.3.0 did | An old disk votes after a late delivery, and a restart waits for every node |
| Always rejoin | Not built. No promotion with a node down would serve |
| Refuse a second decision only by the files of the operator's directory | Kept as a first check. An earlier copy of the directory lacks them |
| Look for the successor in the archive | Not built. A cluster may have none, and it may be unreachable |
| An unclaimed sync marker | Kept |

## The mark

A standby node already opens the sync marker of the member that it would become. It writes the writer ID 0 there when the cluster confirms that it serves without a fence, and at the step prepare.
A member replaces that ID before its first promise, and a reboot removes the file. The format is unchanged.

- Only a node with the mark starts as a member without a rejoin.
- A promotion that has served had a majority of members. If some nodes are silent, and they and the nodes without the mark are a majority, the command refuses a new decision without `--confirm-never-served`.
  A planned switch is exempt while the cluster answers without a final fence.
- A node whose marker is a member's refuses the step prepare.

## Cost

Each confirmation reads the marker, at most ten times a second. After the loss of the cluster, of one standby node and a reboot of another, the operator needs the flag.

## Limits

The mark speaks only for its host, which [decision 449](449-a-standby-node-that-moves.md) takes into account.
An old cluster that still serves after `--accept-loss`, because it has not learned of its successor, gives the mark to a reinstalled node. If every promoted node is silent or reinstalled then, an earlier copy of the directory can decide again.
So can one whose majority of disks is old or empty while every node answers, which is outside the fault model. Both follow from reading, and were not run.
