# Rejoin without needless waits

Three executions stopped writes although a majority had intact disks. The rules of [10-rejoin.md](10-rejoin.md) had to stay as strict as they were.
With n voters, m is a majority and t = n - m.

## A closed replica was silent

Node 5 rebuilds, and nodes 1 and 2 reboot. Each needs three current peers or all four, so writes waited for the rebuild: 43 s on separate machines.

| Option | Result |
|---|---|
| Answer from memory | Unsafe. Without a stored registration, the search finds a lost entry after 82,733 states |
| The same, but report as recovering and revoke the sync marker | Not built. By argument, the registration could then be on too few disks, and an incarnation could be used twice |
| Keep Raft running without a store | Not built. It would also vote, but the install resets the WAL under it |
| **Open only the WAL, at the first probe** | Chosen. It shares the disk check, the writer ID and the order of sync, marker and message with a running node |

The first write now commits 0.3 to 0.4 s after the reboots (two runs on one busy machine). The messages are unchanged.

Opening the WAL replaces its manifest, which fails on a full disk. A node therefore keeps a reserve of 128 KiB and deletes it at that failure. If another
program takes that space first, the node stays silent. A node that has diverged also stays silent.

## A sync marker outlived a move

A disk moves from host A to host B and back, and A never reboots. A's marker names another writer ID, so the disk counted as lost. With three such disks, no query completed.

| Option | Result |
|---|---|
| Revoke the marker at a clean stop | Every clean restart would need a quorum, and a move after a crash would remain |
| Compare WAL sequences | A disk that was rebuilt on B starts again at 0 |
| Never count a mismatch as a loss | Less strict: a majority of detected old copies would elect a leader |
| **Record the incarnation in the marker** | Chosen. A disk with a later certified incarnation is unverified, exactly as after a reboot |

The incarnation is in a trailer with its writer ID, because 0.1.0 updates the rest of the file after a downgrade. Without a matching trailer, the old result stands.

A sibling: a query that is aborted on B can store an incarnation and keep the writer ID. Back on A, the disk passed as current and made promises under a number
that no quorum had stored. A current disk must now also have its certified incarnation (`TestDiskOfAQueryAbortedOnAnotherHostIsUnverified`).

## A site reboots and one machine stays dead

`force-rejoin` accepts any reports, so it can promise nothing. The operator usually knows more than that: no disk was restored.

| Option | Result |
|---|---|
| Run `force-rejoin` on all nodes and skip many terms | The skip is a guess about the dead node's term, and a known lost disk would vote too |
| Treat the confirmation as a sync marker and start Raft | The waiting query may already have chosen an incarnation that no majority has stored |
| **A confirmed node reports as current, and needs m - 1 current peers instead of t + 1** | Chosen |

If the statement is true, no confirmed node has forgotten a promise, so Raft's argument holds: each term has one leader, and no transaction ID is issued twice.
The new incarnation is on m disks, and the t + 1 peers of any later query include one. The dead machine returns through an ordinary query. A higher term costs an
election, and a longer log is truncated. A confirmation names one start and is kept in memory, so it cannot cover a disk that is installed later.

The contacted node collects the states over the peer port, so the command needs one client endpoint, and the server makes the refusals. Without a leader it
checks the admin against its own table, which may lack the latest revocations.

| Search | States | Violation |
|---|---|---|
| 3 nodes, 2 faults, one node confirmed (CI) | 106,878 | none |
| 3 nodes, 2 faults of any kind, any node confirmed (one run) | 501,093 | none |
| 5 nodes, 2 faults of one node (large) | 2,321,304 | none |
| 3 nodes all reboot after a commit, two confirmed (large) | 3,709,590 | none |
| An old copy is confirmed | 15,034 | two leaders |
| A confirmed node needs only one peer of four (large) | 2,567,351 | two leaders |

Three reboots with two election terms did not finish in 280 s. Scripts in the simulator cover the return with a higher term or a longer log instead.
The random schedules have a new fault, a site reboot with a confirmation, which confirmed a disk in 288 of 1,000 seeds. One of those 1,000 failed,
seed 1158, and the fault was the simulator's: its final check ran before a late timer had sealed a chunk. It now waits for the timers. 800 further seeds pass.

Wrong guess: a missing registration was expected to give two leaders in one term, but 136,191 states showed none. The second candidate learns the incarnation from
the rejoined node and abandons its campaign, so the violation needs a third election term.

## Forcing a restored cluster

A restored ledger begins with data. With only empty disks, `force-rejoin` led to a refusal to serve, with advice to use an empty directory. It now fails
while neither the node nor a reporting peer has a log, and advises another restore.
