# 111. Round trips per commit

## Problem

A write through a follower takes three round trips: terminal to entry node, entry node to leader, and leader to a majority.
Four of five terminals are on followers.

## Options

| Option | Round trips | State |
|---|---|---|
| Terminals move to the leader, which each response names | 2 | Built as the variant `leader-direct` |
| Followers send their acknowledgements to each other, and the entry node answers once it sees a majority | 2.5 | Not built. It adds 12 messages to the 8 of a batch. The leader could also confirm a read below an index that a follower has already acknowledged to a client, so reads would have to wait for the end of the log |
| A terminal sends to the leader and receives from a follower | 2 | Not built. It needs two connections and a protocol other than HTTP |
