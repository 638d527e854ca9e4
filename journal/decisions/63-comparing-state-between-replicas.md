# Comparing state between replicas

## Problem

The forgery of journal 62 also passed every other check that used the state digest or a checksum.

| Where | In 0.1.0 | Now |
|---|---|---|
| Scrub of the store | Recomputed the sum, and compared it with the store's own metadata | Also compares the state hash with the voters'. A node that a majority contradicts rebuilds its store |
| Catch-up and repair | Checksums of deltas, and the sum of a base | Each delta and base is compared with the other voters' hashes |
| Backup and archive | Copied one node's files | A majority must have that node's hash |
| `recover` | A survivor's store, checked by the sum | A signed snapshot or a replay |
| `audit verify --child` | The sum of the copied keys | A new child continues the Merkle tree. For a child of 0.1.0, the command says that it did not verify the values |
| `audit replay` | Checks each write against the previous one | Unchanged: it never relied on the sum |

## Catch-up

| Option | Verdict |
|---|---|
| Require a majority for every copied file | Rejected: with one of three nodes down, the node that is behind could never restore the majority |
| Copy from one peer, and let the scrub compare later | Rejected: with three nodes, the copy makes the altered state a majority, which then condemns the intact node |
| Accept what a majority confirms, or what no reachable voter contradicts | Chosen. After an unconfirmed copy, the node compares its whole state as soon as a majority answers |

The first version counted a voter as unreachable at once. On a loaded machine, the test with an altered peer then failed twice: the node began its copy 67 ms after its start,
and accepted the files unconfirmed before one of two running voters could answer. It now waits 5 s, once per catch-up, for a voter that might still answer. When that voter is really down, the catch-up takes 5 s longer.

The cost is that every voter reads its base, at up to 200 MiB/s, while one node is rebuilt. Its effect on the commit wait is not measured.
A delta is hashed by rows and not by bytes, so that another Pebble version on one node does not look like a contradiction. That leaves a copied table's index and filter
unauthenticated. Tables with range deletions are now refused.

## Scrub

Nodes scrub at different times, and under load a flush point is retained for 13 to 67 s. A long pass therefore ends after the others have dropped its point.
One coordinated scrub for the whole cluster would have needed a leader for scrubs. Instead a node asks after its own pass, which succeeds for small or idle stores, and an idle peer answers from its last scrub.
Each export compares every voter, and a node that had no comparison for a day starts one. Between comparisons a node trusts its disk.

The risk is a false contradiction, for example if a restarted request table differed from a running one. The simulator now compares the state hash and the last delta's hash of
all nodes at the end of each run. A `chaos --archive --members --tls` run with 66 faults and 13 added members had 21 catch-ups and 8 signed snapshots, no contradiction, and two warnings of an unconfirmed copy.

## Expired files after a pin

Journal 44 ends with a node that kept expired manifests from a scrub or a lease until its next flush. Releasing a pin now applies retention, if it advanced meanwhile.
