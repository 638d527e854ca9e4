# The deterministic simulator

The failures that matter here need an election in the middle of a commit, often together with a disk fault. Real
processes reach such interleavings rarely and cannot repeat them. `internal/simulation` runs the production replica,
consensus, sequencer, WAL, store, chunk store and catch-up code of a whole cluster on one goroutine.

    go test ./internal/simulation -run TestRandomSchedules -v -first-seed 1 -seed-count 20000 -timeout 1h
    go test ./internal/simulation -run TestRandomSchedules -first-seed 99 -print-trace

A seed identifies a run only at one commit: any change to the schedule or the product shifts the random stream.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| File system | `memdisk`: synced and unsynced state per inode, torn 512-byte sectors, a prefix of each directory's changes | An interposer on `vfs.MemFS`: its listings and partial crash images follow map order |
| Crash inside a task | Copy the disks before the k-th operation, and let the task finish on the abandoned originals with its output discarded | A panic through Pebble leaves its locks held |
| Pebble's background deletions | They are no crash points and draw no random numbers; each inode has its own stream | One shared stream would depend on goroutine timing |
| Catch-up | `catchup.Run` is a coroutine that yields at each request and each 8 KiB read | One atomic step lets no fault fall inside a transfer |
| The agreed ledger | The first replica to append a version defines it, and the model checks the record then; the others are compared by tree root | Reading every replica's frames writes its buffer, which would hide the loss of buffered records |
| Linearizability | Versions give the order: an operation takes effect at or after every version committed before it began, and a refusal needs a state in its window | A search over histories is unnecessary when the order is known |

## Results

Seeds 1 to 100,000 pass at commit b4c92e9: 0 failures, 9,714 CPU-seconds, under four minutes on seven separate
8-core machines. They ran as 56 processes of 1,786 seeds each (the last 1,770):

    go test -c -o simulation.test ./internal/simulation
    GOMAXPROCS=2 GOGC=400 ./simulation.test -test.run 'TestRandomSchedules$' -test.v -test.timeout 1h -first-seed N -seed-count 1786

At commit 7391236, the default batch of 200 seeds and the reproducibility tests took 13 s on two cores. 600 seeds gave
the same trace hash twice, and 60 passed under the race detector. No nondeterminism was found in product code.

| Event in the 100,000 seeds | Count | Seeds |
|---|---|---|
| Election, the first included | 493,628 | 100,000 |
| Committed record | 14,459,076 | 100,000 |
| Checked read | 5,220,266 | 100,000 |
| Replicated record discarded by a rollback | 835,195 | 55,544 |
| Prefetch completed after a rollback | 197,077 | 15,213 |
| Kill; power loss | 417,795; 405,338 | 90,142; 88,563 |
| Crash before a write; before a sync; before a rename | 39,198; 45,271; 4,706 | 29,055; 32,305; 4,523 |
| Empty disk; old disk; corrupt WAL | 97,099; 62,256; 48,124 | 54,434; 39,213; 35,250 |
| Completed catch-up | 83,035 | 38,596 |
| Sealed chunk; snapshot point | 1,927,683; 160,702 | 84,663; 63,771 |
| Lowered floor | 2,588 | 948 |

## Results with membership, at commit 413629f

Seeds 1 to 100,000 of `TestRandomSchedules` and 1 to 20,000 of `TestRandomMembershipChanges` pass: 0 failures, and 29,000
seconds of user time together. They ran as 64 processes on eight separate 8-core machines, in at most 12 minutes, with the
command above. The membership test runs a quarter of `-seed-count`.

| Event | 100,000 schedules | 20,000 with membership changes |
|---|---|---|
| Election, the first included | 496,706 | 217,469 |
| Committed record | 14,551,252 | 5,308,205 |
| Checked read | 5,217,154 | 1,441,911 |
| Replicated record discarded by a rollback | 845,837 | 235,025 |
| Kill; power loss; crash of all nodes | 419,237; 407,521; 55,517 | 296,199; 180,056; 27,867 |
| Empty disk; old disk; corrupt WAL | 97,354; 61,786; 48,740 | 14,912; 25,756; 7,466 |
| Completed catch-up | 84,308 | 99,294 |
| Membership record; fault at a handover | | 336,668; 219,293 |
| Outdated member list | | 19,496 |
| Removal of old snapshots | 0 | 3 |

The membership runs ended with one to seven voters. Retention is still almost never reached under random faults.

## Bug 1: a reboot and one lost disk left no leader, for good

Seeds 76, 99, 126, 287, 522, 1364 and 1560 of the first 2,000, at commit 06ff01f. In seed 99 all five nodes lose power
while only the leader has log index 24. All adopt it as their floor. That node's disk is then lost before it
replicates the entry. Nothing committed is missing, but no log reaches the floor, so nobody campaigns or votes.

The design accepted this wait and left it to `force-rejoin`. But it needs only one lost disk, and the override must
then run on a majority, where it can elect a node that lacks committed entries which other nodes still hold.

**Fix** (be49e71): `rejoin.FloorReview`. A node below its floor that finds no leader asks every peer for the end of
its log. If no peer restarted between two rounds, it lowers its floor to the highest end. While only a minority of
disks lacks data, every committed entry is in some log, so that is a valid floor.

**Cost.** Another history gives the same reports: an entry commits on a majority, and each of those disks is
replaced before any of them has caught up. No protocol can both wait there and proceed here. If a majority of nodes
*know* that they lost data and have not regained it, the review lowers nothing and the cluster still waits. If too
few know, because old disks were restored across reboots, the cluster now continues without that entry, of which no
copy exists; before, it waited for an operator. That needs a majority of disks to lack data at once, which is
outside the simulator's fault model but inside the wider one of `10-rejoin.md`. The exhaustive search [now includes](#the-floor-review-in-the-exhaustive-search)
the review, under the narrower model.

The rejected option was to let the simulator act as the operator, which would have exempted the case from its
progress check. No seed has shown a safety violation in unmodified code.

## Can the random schedules fail?

Each row changes one line with `go test -overlay`. The first schedules drew independent faults and held 3.9
elections per seed. The second add compound faults (a candidate with a stalled WAL that crashes; a disk lost while
its acknowledgements are in flight) and inject fewer faults while no leader exists.

| Change | Failing seeds, first schedules | Second schedules |
|---|---|---|
| Evict a key that a later batch wrote | 224 of 500 | |
| Evaluate before the inherited log is applied | 211 of 500 | |
| Release a refusal before its batch commits | 59 of 500 | |
| Keep counting an earlier incarnation's promises | 57 of 500 | |
| Poll one peer too few | 4 of 500 | |
| A sole voter reads before it commits in its term | 2 of 500 | |
| Vote in the adopted term | 1 of 500 | |
| Vote below the floor | 2 of 500 | 13 of 500 |
| Accept messages from an earlier incarnation | 0 of 500 | 11 of 500 |
| Request votes before the term is durable | 0 of 500 | 6 of 1,500 |
| No fence check on a prefetch | 0 of 500 | |
| Neither that check nor the one on its read index | | 6 of 500 |

Wrong guess: that removing the fence check alone reproduces F1. A prefetch from before a rollback also has a read
index below the new layer's base, so the eviction check repeats it. Evicting batches that a prefetch needs is
harmless for the same reason (0 of 500).

## Mistakes in the simulator itself

- Seed 599 reported an unsealed chunk. The final comparison could run less than 5 ms after a late record, before
  the replica's write timer. It now waits until the ledger has not grown for 20 ms.
- Comparing the nodes' lists of snapshots is wrong once a catch-up's lease suspends retention. Each node must now
  have the manifest of every snapshot point from its oldest delta on, and all copies of a manifest must be equal.
- One mutant made two nodes exchange appends without end, which hung the batch. A run now fails at 100,000 messages.

## Review of the snapshot check

A second model review compared commit 36ff81a with what it replaced. It only adds conditions, so it is at least as strict.
It still had three gaps:

| Gap | Change |
|---|---|
| No run reached retention, which first removes a file at flush 40: 0 of 3,000 seeds. So a mutant that removed files too early survived, and the 100,000 seeds say nothing about retention | `TestRetentionKeepsEverySnapshotFromOldestBase` passes flushes 40 and 72, with a follower that is down and one that is wiped, and restores the oldest snapshot of every node |
| Only manifests were required. A missing base or delta showed only if the one random restore needed it | Every node must hold the oldest base, and the same later bases and deltas |
| The oldest base comes from the product, so an error common to all replicas passed | The new test computes the expected manifests itself |

The test kills the three mutations `retention/*`. Seeds 1 to 3,000 pass with the stricter check at commit bd27e78.
Retention under random faults remains untested.

## The floor review in the exhaustive search

The model of `internal/rejoin` now runs the production `FloorReview`. In these searches a lost disk counts until its node
has caught up, as in docs/reference/guarantees.md. None found a violation.

| Bounds | States | Runs |
|---|---|---|
| 3 nodes, 2 faults, one reviewing node; some executions lower a floor | 555,724 | By default |
| 3 nodes, 2 faults, three reviewing nodes, delayed responses | 33,284,078 | With `-large-search` |
| 5 nodes; three replicas lose a committed entry in turn; peers answer in one order | 16,101,066 | With `-large-search`, 5 minutes |
| The same in every order | 49,542,642 | Once: 14 minutes and 3 GB |

The search loses a committed entry if the review ignores the peers' log ends (3 nodes), or accepts one round of
reports (5 nodes). The first five-node bounds could not show the latter, because they stalled the poll of the node to
which the entry has to move.

## Not simulated

Full disks and I/O errors; damaged chunks, snapshots and store files; WAL damage under a running process; lease
expiry; Pebble's compactions; data races within a step; the transport and the HTTP API. The supervisor of package
`node` is restated, not run.
