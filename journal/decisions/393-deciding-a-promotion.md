# Deciding a promotion

**Problem.** In 0.3.0 the decision was the file `promotion.json` in the operator's directory, and a node became a member on its own acceptance. A stale file made a planned switch
discard 100 of 100 confirmed writes, two runs split the nodes, and a delayed `hold` or fence outlasted the cancellation.

## Options

| Option | Result |
|---|---|
| Check the file's mode and age before continuing it | Not built. It ends one case. The file still cannot say whether a node has accepted, and a second copy of the directory has none |
| Derive the promotion from the state, so that two runs build one | Not built. Two runs can prepare different states |
| Decide in the old cluster's ledger | Not built. That cluster is gone after `--accept-loss` |
| Single-decree Paxos among the standby's nodes | Kept |

## The protocol

A command is a proposer with one ballot. `query` reads the votes, `promise` is phase 1, `commit` is phase 2, and `commit` with `has_majority` makes a node a member.
`internal/model/succession/vote.go` has the rules. They differ from the textbook in three ways.

- **The empty value.** `hold`, `prepare` and `resume` destroy the prepared state, without which a node cannot serve an earlier promotion. Each is therefore an acceptance of "no promotion", which outranks lower ballots.
- **A chosen value can be withdrawn while every node answers and none has decided.** The first node decides only under the ballot that it has promised, and no statement leaves the nodes before that.
  Plain Paxos would have to complete a lossy promotion that a majority had accepted, however long the old cluster had served since. With a node down, the command is refused and names that.
- **A value that too few nodes can have accepted binds nobody.** Otherwise one node's acceptance could force a promotion whose state no majority has.

The vote lies beside `config.toml`, because emptying the data directory is the documented repair. A promoted member keeps it and answers `query`, so any copy of the directory can complete the promotion.
A node that loses both directories has forgotten its promises. One majority still forms at most, since a node converts once, but a node can then be left with another genesis.

A change of the fence or the settings names the version that the command has read, and a cancellation writes the fence even if none is set. The leader's write is an ordinary conditional transaction, so no replica changes.

## Beside release 0.3.0

| Command | Standby | Cluster | Result, seen with the released binary |
|---|---|---|---|
| New | New | 0.3.0 | Works. The command repeats a request without `base_version` after status 400, so a delayed fence remains possible until the members are upgraded |
| New | A running node of 0.3.0 | Any | Refused before the fence, with the upgrade step. A node of 0.3.0 that was down receives the decided promotion |
| 0.3.0 | A new majority | Any | Refused before the fence, with the step |
| 0.3.0 | 0.3.0 | New | Works, and the new command completes it on a new node that was down |

## Evidence

`TestEveryInterleavingDecidesOnePromotion` visits about 117,000 states in a second: two commands on three nodes, each request lost, delayed or duplicated, one wipe, and a third command from every state on every majority.
Its commands are a model; its votes are the product's. A throwaway script ran 32 rounds of two concurrent `promote` or `cancel` processes behind proxies that dropped or delayed steps, with a killed or emptied node. Each completed, and kept every confirmed write.

## Cost

A switch has two more round trips before the fence. During the fence it has one more round trip and three more synced files per node. The pause was 0.3 s on an idle cluster, and was not measured at load.
A promotion that one of three nodes has accepted, while the second is lost for good and the third never prepared it, cannot be completed or withdrawn; 0.3.0 could not either, and `restore` remains.
