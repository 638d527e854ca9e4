# Independent promise check

Each of four rounds was a review by a model that wrote none of the system; [round 4](#round-4) is of the release candidate, and covers every feature. No safety promise was
violated. Round 1 had eight runs with 712,622 acknowledged writes, and refuted one stability claim: see
[Findings](#findings). [Round 2](#round-2) confirms its fix, and shows that power loss now exposes a missing WAL sync.

## Method

Five servers of 4 cores and a client of 8 ran on separate virtual machines, with default settings. Their traffic used
software tunnels and their processors vary, so timings are rough; each run was made once. The build was ab2e056,
and 5f0fa82 for the last run.

The recorder and checker are a standard-library Go program outside the repository. It logs every HTTP attempt of 60
writers (48 contended keys, conditions, deletions, `wait=accepted`, no request ID, replays of old requests), 30
readers (get, multi-get and scan; linearizable and session), 5 streams and a status poll of each node. Each write also
creates a unique key. Beside it ran

    ledgerkv bench --endpoints URLS --rate RATE --keys KEYS --event-keys 200000

with its own checks. The machines just held 30,000 tx/s (p50 77 ms), so later runs offered less. After each run the
recorder scanned its keys on every node, and the nodes stopped. `audit verify` ran on each ledger, `audit compare` on
all five, and `cmp` on the sealed chunks, the retained manifests, `audit snapshots` and `audit export`. The export is
the checker's model.

| Promise | Rule |
|---|---|
| P1: an acknowledged write survives | It is in the export with that ID and content, and in every node's final scan |
| P2: no trace | No refused or `not_submitted` request is in the export; every record was sent; every read equals the export at `read_at` |
| P3: identical replicas | The file comparisons, and the final scans |
| P4: no stale answer | A session read is at or after its token. A node without a majority acknowledges no new write and answers no linearizable read |
| Linearizability; one version per response | Writes and default reads follow every version that any client saw before they started |
| Atomic conditions | They hold at the preceding version. A refusal has a version in its interval at which one fails |
| Exactly once | One record per request; no two attempts have different final outcomes |
| Stream order | Request numbers are consecutive in the export |
| Final statuses | `committed` and `invalid` agree with the export; an ID names one transaction; a version has one term |
| Rejoin, full disk, stalled disk, SIGTERM | All nodes serve at the end without an operator; exit status 0 after SIGTERM |

Eleven alterations of a passing record each made the expected rule fail: a missing, duplicated, refused,
`not_submitted` or reordered write; a wrong, stale or regressing read; a changed status; a stream out of order; and a
commit without a majority.

Promised but not checked here: the Go client and client commands; PUT and DELETE; validation, limits and browser
rules; `audit replay`, CSV and kept checkpoints; detection of damaged or forged files; clock jumps; that
`request_expired` occurs only beyond 1,024 requests. Snapshot data files were not restored.

## Runs

Every run passed the checker, the checks of `bench` and the file comparisons. A gap is the time between two of the
recorder's acknowledgements.

| Run | Offered tx/s | Faults | Acknowledged; ledger versions | Gaps |
|---|---|---|---|---|
| Calm | 30,000 | None | 14,577; 312,357 | None over 250 ms |
| Power | 30,000 | Power loss of the leader (3), two nodes (3) and all five (4); the runtime directory was kept once in each group | 135,577; 3,886,850 | At most 250 ms for a minority; 2.2 to 3.3 s for all five, of which 1 s powered off |
| Network | 20,000 | Leader cut off alone, with a follower, in each direction only, and partially; a 2+2+1 split; 3 leader pauses; a majority paused; SIGTERM of leaders and of all five; SIGKILL | 156,706; 2,393,717 | At most 448 ms with a majority |
| Disk | 20,000 | Leader wiped; old disk; an old and a wiped disk at once across reboots, then a leader kill; leader's disk at 10 IOPS; full disk on the leader, then on all five | 195,142; 2,516,196 | 1.0 s while only two nodes were current; 9.0 s for 8 s of full disks. The stalled leader handed over in about 1.4 s |
| Delay | 20,000 | Round trip of 40 to 60 ms; 2 leader kills | 59,585; 1,803,542 | None over 250 ms |
| 60 ms fsync | 5,000 | All disks at 100 IOPS; 3 leader kills | 61,435; 497,427 | Up to 3.4 s after a kill and restart |
| 100 ms fsync | 5,000 | All disks at 60 IOPS; 2 leader kills; 2 power losses of all five | 58,253; 668,321 | Up to 3.5 s after a kill and restart |
| 100 ms fsync, late restart | 5,000 | Leader killed, restarted after 20 s; power loss of all five | 31,347; 413,931 | 432 ms after the kill; up to 1.4 s after the restart |

| Condition | Elections in 60 s without a fault | Recorder's p50; p99 per 10 s | Leader kill |
|---|---|---|---|
| Round trip of 40 to 60 ms | 0 | 123 to 131; 283 to 410 ms | One election each; `bench` saw a gap of 248 ms |
| 60 ms fsync | 0 | 72 to 192; 141 to 340 ms | One election each; gaps of 0.3 to 0.7 s |
| 100 ms fsync | 0 | 133 to 401; 320 to 780 ms | One election each; gaps of 0.4 to 1.0 s |

## Findings

None is fixed here.

1. **With slow disks, a returning follower deposes leaders.** At 100 ms per fsync, a node rejoined after 26 s. Within
   5 s two successive leaders were suspected (silent for over 550 ms) and replaced, with no other fault. The probable
   cause, from reading the code and not from a profile: Raft calls `wal.Log.Entries` on the consensus loop. Entries
   older than the 32 MiB cache are read there one by one, and the WAL is written with `O_DIRECT`, so they are not in the
   page cache. Heartbeats wait meanwhile. The remedy is to read them off the loop. Restarts after 2 s caused no
   election, but gaps of 2.4 to 3.5 s that are unexplained.
2. **Recovery of all five nodes is slow at 60 IOPS.** The first commit came 10 and 18 s after the power loss. Then
   commits stopped again under a stable leader: for 5.5 s, and in the other run for the 12.6 s until the next fault.
   In the former, the leader's reads took most of its IOPS, which suggests cold caches.
3. **`bench` recovers from an outage much later than the cluster.** After outages of seconds it reported waits of up to
   60 s, while the recorder's p99 was back below 100 ms in the disk run. Its plain driver closes the connection on every
   503 and redials within about 10 ms. One sample showed 45,164 sockets in TIME_WAIT, 16,384 ephemeral ports and 45%
   system time. So committed load was below the offered one: 18,470, 17,098 and 16,154 tx/s in the power, network and
   disk runs.
4. **These power losses cannot expose a missing WAL sync.** The machines drop unsynced buffered writes, but keep
   `O_DIRECT` ones. They test the chunks, store and snapshots; for the WAL's sync the evidence is the simulator.

## Review of the simulator's corrections

**The 20 ms quiet period is sound.** The comparison is still exact, on names and bytes. The period is simulated time,
four times `ledgerWriteDelay`, and forces no write, so a replica that never writes its buffer still fails.

**The snapshot correction is justified, but in one respect less strict.** A pin does suspend retention, so equal lists
were the wrong requirement. The new check also requires a manifest for every snapshot point, not only the last.
But each node's own oldest delta now decides what it must hold: a node that deletes too many deltas together with their
manifests passes this rule, which the old one caught if its peers differed. A pin can only keep more. An equally strict
check would require every manifest from `Retention.OldestBase` on, which is a function of the log.

## Review of `rejoin.FloorReview` (be49e71)

By reading, it cannot lose a committed write within the fault model of docs/reference/guarantees.md. No run above lowered a floor.

- Equal `StartID`s in two rounds give an instant at which all five processes ran. Fewer than half of the disks lack
  data then, so each committed entry is in some log, and stays there until that process reports.
- The new floor is the highest log end, so it is at or above every such entry.
- An entry that commits later cannot count the node's forgotten acknowledgement: the first round has registered its
  incarnation with every peer. For these reasons a review that completes late is safe too.

The argument needs a disk to count as lost *until its node has caught up*. `10-rejoin.md` counts it only until the poll
completes. Under that wider model, with old disks restored across reboots, the cluster can continue without a committed
write and reissue its ID, where it used to wait; `11-simulator.md` says so. The exhaustive search did not include the
review then; it [does now](11-simulator.md#the-floor-review-in-the-exhaustive-search).

## Round 2

Commit b4c92e9 with default settings, on five servers and two clients of 8 cores each. The WAL is now written through
the page cache, and these machines drop unsynced buffered writes at a power loss.

The recorder and checker are new, use only Go's standard library, and are outside the repository. One client records
40 writers on 32 contended keys, 15 readers, 3 streams and a status poll of each node. The other runs `bench` with its
own checks. The rules are those of round 1, and also cover PUT, DELETE, `request_conflict`, early `request_expired`,
one leader per term, and reads of writes not yet sent. Afterwards every node is scanned and passes `audit verify`; the
exports, sealed chunks and manifests are compared by SHA-256.

Not checked here: the Go client and client commands, validation and limits, damaged files, full disks, clock jumps,
and restoring snapshot data files.

| Run | Offered tx/s | Faults | Acknowledged; refused; reads | Result |
|---|---|---|---|---|
| Power | 20,000 | Power loss of two nodes (4, three of them with the leader) and of all five (5, one during the recovery from another); the runtime directory was kept once in each group | 69,087; 8,752; 62,100 | Pass. No gap over 400 ms for a minority. For all five, 2.0 to 2.4 s, of which 1.3 s without processes, and 4.1 s for the double loss |
| Network and disks | 20,000 | Two nodes cut off (3, twice with the leader); 2+2+1; one-way (2) and partial cuts; leader paused (4, three of them at once); all paused; leader wiped; a wiped and an old disk at once, then a leader kill | 87,000; 11,564; 76,408 | Pass. 22 issued IDs became `invalid`. Nodes without a majority gave no outcome in 11,789 writes and no answer in 4,258 default reads. Gaps of at most 692 ms with a majority |
| 100 ms fsync (3 clusters) | 5,000 | All disks at 60 IOPS; a follower down for 25 s; leader killed and restarted (7 in all); power loss of all five | 47,320; 6,612; 95,857 | All three pass. `bench` committed 2,927 to 3,269 tx/s |

### The checker can fail

- Each of 21 alterations of the power run's record made the matching rule fail.
- The control is a build without the WAL's sync (mutation `storage/no-wal-sync`), with one power loss of all five under
  20,000 tx/s. Every node reported a damaged WAL, and the cluster refused to serve. After `force-rejoin` on all nodes,
  the checker found 4,304 to 5,346 of about 13,000 acknowledged writes missing, in each of the 15 ledgers of three
  clusters. It also found stale reads, changed statuses and versions with two terms, and `bench` failed its checks.
- The first two attempts at the control gave no history. The recorder waited 120 s for nodes that would never serve,
  and was stopped before it saved. That wait is now a flag.

### Slow disks

**A returning follower no longer deposes the leader** (fix f4de019). None of the three clusters held an election during
its absence or in the 29 s after its return. The longest gap after the return was 407 ms.

**The gaps after a leader kill recur, and come from a cold cache on the new leader.** The longest was 4.5 s; the other
two clusters had at most 0.6 and 1.9 s. It ended before the killed node restarted, so the restart is not
the cause. Disk counters, sampled twice a second on the successor in that cluster:

| Its role | Reads of the data volume per second | Versions per second |
|---|---|---|
| Follower | 0 to 2 | 4,000 to 7,000 |
| Leader, first 2 s | 54 to 64, of 8 KB each: the whole limit | 150 to 700 |

The size is that of a store block, and only a leader reads the store to evaluate conditions. A follower has just
written those files, so they would normally be in the page cache. These machines seem to evict idle pages: the root
volume was read too, and the product never drops its cache. Reading a follower's store ahead of time would cost the
same IOPS all the time, and was not tried. The sampling and fault scripts shared the limit too.

Two results are not explained:

- One leader was silent for about 0.6 s and was replaced, 3 s after a killed node restarted. That is the only election
  before the power loss that no fault explains. A page fault on the limited root volume is possible, but not shown.
- After power loss of all five, the first commit took 14, 15 and 19 s, as in round 1. In the slowest cluster, 15 s
  passed between `listening` and `rejoined`, when a node opens its store and reads its WAL.

## Round 3

Commit 413629f, with TLS, bearer tokens, and an archive on SeaweedFS with `--local-retention 0`. Two clusters of five servers
and two clients, all separate 8-core machines, ran at once. Cluster A had the default chunk size and snapshot interval. Cluster B
had 4 MiB and 5,000, so that it pruned sooner. The reviewing model wrote one change in this build, [the Backlog stage](21-separate-machines.md#a-lagging-follower-did-not-catch-up).

The recorder and checker of round 2 keep their rules and gain these. They still share no code with ledgerkv.

| Promise | Clients | Rule |
|---|---|---|
| Watch | 5 watchers, which resume on a random node with `after` or `Last-Event-ID`; one replays from version 1 | Each connection's events equal the export under its prefix: no gap, duplicate or uncommitted event. No `progress` skips a write. Each watcher reaches the last write |
| History and `as_of` | 10 readers, with old, recent and never committed IDs | Each page and value equals the export, authors included. A default page is linearizable. An uncommitted ID gets no answer |
| Receipts | The same | The record holds the transaction, its audit path gives the checkpoint's root, three members signed that, and a tree size has one root |
| Revocation | 2 loops that create a principal, use it on all nodes, and revoke it in use | No record, watch event or read state of the principal follows the revocation, and no later request succeeds. A new credential gets no 401 or 403. Each record names its sender |
| Pruning | | `audit verify` and `audit export` with `--archive` pass and agree on all five nodes; `audit compare` accepts the attestations; no alarm |
| Membership | A loop that replaces one node again and again | Every rule holds meanwhile, and the first `trust.json` verifies the ledger |

Apart from the two cases that follow the table, every run passed the checker, the file comparisons and, where it ran, the checks of `bench`. Cells give A; B.

| Run | Offered tx/s | Faults | Acknowledged | Watch events | Revocations |
|---|---|---|---|---|---|
| Power | 20,000 | Power loss of two nodes (4; with the leader in 3; 1) and of all five (5, one during the recovery from another). Both clusters pruned | 84,920; 64,605 | 248,921; 183,734 | 159; 141 |
| Network and disks | 10,000 | Two nodes cut off (3); 2+2+1; one-way (2) and partial cuts; leader paused (4; 3); all paused; the archive paused for 18 s, and meanwhile the leader wiped (2; 1); a wiped and an old disk at once, then a leader kill; SIGTERM of leaders. B pruned | 107,165; 104,694 | 317,116; 307,495 | 199; 202 |
| Idle (A); one writer (B) | Bursts | Power loss of all five (9), 5 to 7 s after a burst of 2.5 s | 30,414; 32,456 | 87,047; 93,271 | 27; 34 |
| Members | 5,000 | 14; 12 replacements in a row, a third of them of the leader, with the new node beside the old on one machine. Meanwhile power loss of all nodes (9) and a partition. B pruned | 82,648; 73,561 | 241,724; 209,265 | 148; 152 |
| Idle, aimed at the WAL's replacement (B) | Bursts | Power loss of all five (9), 6.4 to 7.5 s after a burst | 28,121 | 78,384 | 30 |
| 100 ms fsync (A) | 3,000 | All disks at 60 IOPS; a follower killed and restarted; the leader too; power loss of all five | 22,908 | 60,788 | 87 |

In the network run, 32 issued IDs became `invalid`. Nodes without a majority gave no outcome in 35,527 writes and no answer in
13,050 default reads. After power loss of all five at 20,000 tx/s, commits resumed in 2.4 to 5.0 s, with 1.3 s without processes.

An idle node replaces its WAL about 6.5 s after the last write. The directory's size at each reboot shows whether the new segment
existed: in 2 of A's 9 idle power losses, and in nearly all of the aimed run, where the old segments were partly deleted. A rehearsal
expected it after 3 s, and never reached it.

**Slow disks are safe, but two weaknesses of round 2 remain.** The leader was silent for 0.46 s once and was replaced, 7 s after a follower
was killed. The fault script's own reads shared the limit, so a page fault is possible, but not shown. After the power loss, the first commit
took 20 s. A leader then handed over because its disk had stalled, and commits stopped for another 16.7 s, until about when the limit was lifted.

### A failed run, caused by the test

In the first membership run, both clusters stopped serving after a power loss of all nodes, and the checker reported 320 and 107
acknowledged writes as missing. The script started the replacement node only after it had read the member list, which needs a
leader. That node was already a voter, and the others were `waiting for nodes [17]` and `[9]`, as docs/reference/guarantees.md says. The
writes were in the WALs, but not yet in the chunk files that the export reads.

With that node started on the same disks, both clusters elected a leader within 9 s, and the same histories passed every rule but
those that need a serving cluster at the end. The script now starts every node; the plan of faults is unchanged.

So **a node that is being added must be started too after a power loss of all nodes**, once it is a voter. The status names it.

### A wrong sentence in the docs

In the second membership run, the checker reported one duplicate among 242,724 watch events. It was the first event of a watch
without `after`, and that connection received it once. The checker took the first event for the `progress` that docs/reference/history.md put
"at the start", but transactions that commit while a watch starts are sent before it. A client that resumes from its last ID loses
nothing. The sentence now says so, and the checker starts such a connection just before its first transaction. The same record then
passes. Nobody else has reviewed that change of the checker.

### The checker can fail

Each of 40 alterations of both power runs' records made the matching rule fail; 19 are new. The first membership run also
violated the rules for watch events, history, `as_of` and uncommitted IDs, on a real ledger that lacked its last records.
The changed checker detected all 40 in the aimed idle run. The control without the WAL's sync gave no result in this round: its
power loss also killed the step that collects the ledgers, and it was not repeated.

### Not covered

Import; backup, restore and `recover`; tamper evidence, kept checkpoints and consistency proofs; an archive that alters or loses
objects; restoring an archived snapshot; rights by prefix, rotation, client certificates and their renewal; revocation of an open
stream; slow watchers; growing or shrinking a cluster, and refused changes; the Go client and client commands; validation and
limits; damaged files, full disks and clock jumps. Receipt signatures were checked against all past and present members' keys,
not against the chain of handovers.

A second reader confirmed that the reported duplicate was false and that ce5d982 is correct. It found two omissions in the checker: where
a watch without an ID starts, and the terms of `progress` IDs. It also found that `wal.Shrink` can wait for a slow backlog read, which
blocks the loop's reads meanwhile; that needs an idle node, and is left.

## Round 4

Commit 3a2749c, the release candidate, checked by a model that wrote no product code. It listed the promises of the contract, the
README and docs/, and added rules for those under round 3's [Not covered](#not-covered). Every run used TLS, and was made once after a
rehearsal on earlier commits.

### Promises and rules

The Go recorder and checker gain the rules marked *Go*. The other new rules are in Python scripts that use only HTTP and the commands.
Counts are evaluations on the final build; none failed.

| Promise | Rule | Run | Count |
|---|---|---|---|
| P1 to P4, linearizable and session reads, exactly once, stream order, final status, history, watch, receipts, revocation, membership | Those of rounds 1 to 3. New clients: a queue whose scans skip deleted keys, and a watcher that stops reading for 2 s | All with the recorder | [Below](#runs-on-separate-machines) |
| Consistency proofs (*Go*) | Any node's checkpoint extends a random earlier one, by RFC 9162 | Separate machines | 5,181 |
| A write is signed in about half a second (*Go*) | No acknowledged write is unsigned after 1.5 s of commits. The oldest unsigned one was 0.5 s | The same | 5,181 |
| A watch without an ID (*Go*) | It starts after every commit seen before it | The same | Not counted |
| `/readyz` | 503 after 3 s without a majority (*Go*); within 0.3 s of its exit; on a full disk | Network; operator; full disk | 439; 1; 6 |
| Rights by prefix | 13 kinds of request outside the grant never succeed (*Go*). Under random grants, 10 kinds get the answer of the rights table | Separate machines; access | 39,952; 4,960 |
| Revocation, rotation, dropped grants | The token or certificate is refused on every node, and its open stream executes nothing later | Access | 1,240; 124 |
| Certificates | A renewal needs no restart, an invalid file keeps the previous one, and writes succeed while the CA is replaced | Access | 5; 1; 1 |
| Request IDs | 400 and 413 use no number. After 1,100 later requests, a retry is not executed | Access | 4; 4 |
| Rolling restart | The Go client returns no error | Rolling | 1,080,400 calls |
| `txn` and `watch` | 150,000 lines, each conditional on the last, commit in order and are printed once | Operator | 1 |
| Import | A file of 6,000 rows, killed at random until it succeeds, is in the ledger once and in order | Power, network, members, restore | 78 files; 398 interruptions after the first row |
| Backup | It holds, signed, a write acknowledged before it began. A killed run leaves the previous one restorable | The same | 39; 21 |
| Restore | The state equals the clients' acknowledged writes through the version: from a backup with and without `--to`, and from the archive | Restore | 3 |
| Altered backup | With a changed byte, or a forged value with a valid checksum, `restore` fails or writes the true keys | Restore | 17, of which 5 failed |
| Recovery | The result reaches the last acknowledged write, from a current and a stale survivor, whose files do not change | Recover | 3 |
| Old requests | A kept one gets its old ID. A refused or discarded one does not execute, although its condition now holds | Restore; recover | 18,327 and 14,211; 9,924 kept |
| The same after a second restore or recovery | The same, also from a node that was rebuilt from a peer. A source without them is refused | Generations | 12,900 |
| Old IDs | `committed` or `invalid` as kept; session reads, receipts, `as_of`, `before`, conditions and history as in docs/operations/backup.md; none is issued again; `--child` verifies | Restore; recover | 625; 615 IDs |
| Fencing | Three old nodes serve load with the same CA and archive, and two new nodes have old addresses. `Ledger-Id` gets 421, the commands write only to their ledger, and each archive prefix verifies | Restore | 9; 60; 2 |
| Tamper evidence | A changed byte, forged value or missing file fails `audit verify`, and the Python verifier. An altered receipt fails both | Tamper | 600; 16; 50 |
| Kept checkpoints | They expose truncation, and a second history signed with every real key. They accept the real one under all faults | Tamper; separate machines | 4; 3; 505 |
| Archive outage | Commits and restarts continue, nothing is pruned, and a pruned record gets 503 | Archive, network | 5 reads |
| Altered object | After pruning it is not served. Before, every node raises an alarm and keeps its copy; it is uploaded again only once moved away | Archive | 5 reads; 1 |
| Storage damage | A serving node repairs a changed, truncated or deleted chunk. A node restarts with a damaged or missing WAL, table, `MANIFEST`, open chunk, snapshot file or directory. No answer is wrong | Damage | 6; 12 |
| Full disk | Writes commit exactly while a majority has space, and the nodes resume by themselves. 1, 2, 3 and 5 disks, twice with a restart | Full disk | 6 |
| Growing and shrinking | From 5 to 7 to 3 nodes. The first `trust.json` verifies receipts; a removed node answers 503; a change that loses the majority is refused | Resize | 6 changes; 4; 2 |
| Minority | 503 for writes and default reads (both within 1 s); session and `as_of` reads are served; exit statuses of `status` and `fleet status` | Operator | 2 nodes |
| Unmounted or foreign volumes | Three or five empty disks serve nothing, and the cluster resumes with its volumes. A directory in use, or of another node or cluster, is refused | Operator | 2; 3 |

### Runs on separate machines

Five servers and one client of 8 cores, with an archive on SeaweedFS, `--local-retention 0`, chunks of 4 MiB and a snapshot every 5,000
versions. Each run passed the checker, the file comparisons and the checks of `bench`.

| Run | Offered tx/s | Faults | Acknowledged; refused; reads | Watch events | Longest gap |
|---|---|---|---|---|---|
| Power | 10,000 | Power loss of two nodes (3, twice with the leader) and of all five (5, one during the recovery from another) | 88,432; 10,632; 76,625 | 251,188 | 2.6 s; 4.0 s for the double loss |
| Network | 10,000 | Two nodes cut off (3, twice with the leader); 2+2+1; one-way (2) and partial cuts; all paused; three leaders paused in turn; the leader wiped while the archive hung; a wiped and an old disk at once, then a leader kill; SIGTERM of two leaders | 143,226; 16,291; 124,448 | 415,932 | 0.9 s with a majority |
| Members | 3,000 | 21 replacements, power loss of all nodes (4), a partition | 108,242; 11,992; 95,129 | 314,928 | 2.9 s |
| Rolling | 15,000, Go client | SIGTERM and restart of every node, twice; the leader's clock 1 h ahead, then 2 minutes behind, for 3 s each | 80,131; 9,586; 70,283 | 226,138 | 21 ms |
| 100 ms fsync | 1,000 | All disks at 60 IOPS; two leaders killed; power loss of all five | 48,001; 6,312; 54,926 | 132,467 | 8.9 s, and then 6.7 s until another leader, as in round 3 |

Nodes without a majority gave no outcome in 26,055 writes and no answer in 10,756 default reads.

The other runs each had five processes on one such machine, at 2,000 tx/s or less from `bench`. Most killed, terminated or paused a node
every 2 s, 214 times in all. Access, resize, damage, full disk and archive also ran the recorder, with 753,273 acknowledged writes.

### The rules can fail

- Each of 45 alterations of the rolling run's record made the matching *Go* rule fail; 5 are new.
- The build without the WAL's sync, after one power loss of all five and `force-rejoin`: 391 of 13,680 acknowledged writes were reported missing, and 15 other rules failed.
- Most Python rules are also evaluated on other evidence, where they must be false: a cluster restored with
  `--keep-client-ids` or `--forget-parent`, a recovery from the stale survivor alone, the previous backup, a request without `Ledger-Id`,
  an unaltered file, or an edited list. All 73 such controls were false. Rules that only require a command to succeed, a node to return
  or a file to stay equal have none.

### Findings

1. **A disk that had just filled gave status 500.** A read of the ledger writes the open chunk first, and passed on its `ENOSPC`: one
   receipt and 13 watches got `internal` in a rehearsal. docs/reference/api.md did not list 500 as a reason to retry. Fixed in 005955a; the same scenario passes.
2. **Retired client IDs belong to a principal.** The first script resent old requests as the new admin, and all of them executed. That was the
   script's mistake, but an operator who resumes an import could make it too. docs/operations/backup.md now says so.
3. **A node serves a forged local record until its scrub finds it.** With a value changed and the frame's checksum corrected, `as_of` returned
   the forged value for 1 s after a restart; the scrub then replaced the chunk. Without a restart, the next pass can be an hour away. This is a
   node that lies, which is outside the fault model; a receipt or an audit exposes it. Not changed.

### Review of changed tests

| Change | Verdict |
|---|---|
| `TestStreamExecutesInOrder` repeated after an election (3a484db) | Weaker: it would hide lines that an election reorders. Reverted in bf60951 |
| The fleet fault test ran only with `--batch-interval` (0ae5a27) | Another workload. It runs both since 005955a |
| Pruning in `chaos --archive` (cb65ef3) | Stricter. The expected version comes from the product, but the test still requires that every node pruned |
| Drain timeout of 2 minutes in the rolling restart test (28926da) | As strict for errors and for commit gaps. One call may now wait up to the client's 30 s, where the drain's 10 s applied at the end |
| Up to three more flushes before the nodes' files must be equal (cfc40ea) | The final comparison is the same, and only a difference in the oldest manifests gets them. A node that deletes one slightly early can pass |
| `--allow-unsigned` in `stopAndAudit` and one verifier case (bf52247) | The previous behaviour of `audit verify`; new cases test the new default. The removed `status` case moved to the node's readiness test |
| Waiting for the archived snapshot or a checkpoint; repeating a timed-out status request or a fleet query during an election; `crashfs`; two watch tests not parallel | The same assertions |

### Not covered

- Rates above 15,000 tx/s and the default chunk size, because one machine ran every client; the [soak](42-soak.md) has both. Large stores.
- I/O errors, torn sectors, a stalled disk's handover as such, a full disk that pruning frees, and a replica that diverges from a signed checkpoint.
  The first two need an injecting file system; the repository's tests have all five.
- An S3 server that alters objects (a directory did), a backup to S3, `--skip-history`, `--include-unsigned` and `--resume`.
- Certificate expiry, common names, limits on connections and memory, browser requests, and clusters of one node.
- The Go client's methods other than through the commands and `bench`. Speed and sizing figures, which are [measured elsewhere](43-measurements-with-all-features.md).
- Power loss of an idle cluster passed in the rehearsal (771b25b), and was not repeated.

### Repetition on 46aa09e

One product commit followed round 4: 46aa09e reports a rejoined node as caught up only once its floor is synced. By reading, it cannot leave a
node `recovering` indefinitely. Every append advances `syncedPosition` when its sync completes, a catch-up from peers creates a new consensus node
that reads the position from the WAL, and a lowered or forced floor is compared again at once and after each pending append.

These runs were repeated once on that commit, with the same scripts. Each passed the checker, the file comparisons and the checks of `bench`.

| Run | Acknowledged; refused; reads | Longest gap |
|---|---|---|
| Power | 90,448; 10,841; 80,833 | 2.4 s; 4.7 s for the double loss |
| Network, with wiped and old disks | 128,071; 15,136; 110,395 | 0.6 s with a majority; 1.5 s when two leaders were killed while a wiped node caught up |
| Members, 18 replacements | 111,710; 12,025; 98,947 | 2.4 s |
| Rolling, with no error in the Go client | 90,159; 10,161; 79,489 | 25 ms |

All 11 single-machine scenarios passed, with their 73 controls, and the checker detected 45 of 45 alterations. The 100 ms fsync run and the
build without the WAL's sync, which uses `force-rejoin`, were not repeated. None of the four runs lowered a floor.
