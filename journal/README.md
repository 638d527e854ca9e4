# Journal

[decisions/](decisions/) has one file for each design decision: the problem, every option with its numbers, what failed, and the wrong guesses. It also has measurements and reviews, all by models.
An entry describes the build of its time, so its names, paths and figures may be outdated. [The manual](../docs/README.md) describes the present, and [its performance page](../docs/performance.md) has the current figures.

[bugs/](bugs/) has one file for each bug, with its trigger, its cause and its fix. Most share their name with a script in [tests/cases](../tests/cases/README.md) that reproduces the bug.
[KNOWN_ISSUES.md](../KNOWN_ISSUES.md) lists those that are open, worst first.

The index below is by topic. Each figure comes from its entry, or from the entry whose number follows it in parentheses. Many are single runs on a busy machine, so read the entry before you quote one.
A new entry takes the next free number, and gets a row here.

- [Transactions and consensus](#transactions-and-consensus)
- [Request identity](#request-identity)
- [Ledger and write-ahead log](#ledger-and-write-ahead-log)
- [Store](#store)
- [Catch-up and repair](#catch-up-and-repair)
- [Failure detection and overload](#failure-detection-and-overload)
- [Latency and CPU time](#latency-and-cpu-time)
- [Sites and standbys](#sites-and-standbys)
- [Archive](#archive)
- [Backup, restore and recovery](#backup-restore-and-recovery)
- [Audit](#audit)
- [Security](#security)
- [API features](#api-features)
- [Clients](#clients)
- [Upgrades](#upgrades)
- [Many clusters on a host](#many-clusters-on-a-host)
- [Tests and benchmarks](#tests-and-benchmarks)
- [Structure of the code](#structure-of-the-code)
- [Measurements](#measurements)
- [Reviews and independent checks](#reviews-and-independent-checks)

## Transactions and consensus

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [1](decisions/01-speculative-apply-and-rollback.md) | How does speculative state survive a rollback? | One goroutine owns an overlay, and a rollback drops it whole | Not measured; no undo code |
| [14](decisions/14-fencing-cost.md) | A lock or a single owner for the fence? | A single owner, with batches of at most 500 | 188,000 commits/s against 178,000 and 171,000 with locks; the ranges overlap |
| [15](decisions/15-prefetch-location-and-single-write.md) | Prefetch on the entry node? Write each record once? | Neither. The first half is superseded by 190 | One growing file would double the sync time |
| [190](decisions/190-lookups-on-the-entry-node.md) | Which node reads the keys of a request? | The entry node; the leader validates the findings | The busiest disk reads 11,600 blocks/s instead of 42,000 |
| [72](decisions/72-bounded-work-on-the-leader.md) | How is the leader's work bounded? | Pinned keys, separate queues for small and bulk requests, and cancellation | No election beside heavy conditions (73); up to 0.6 µs more per request |
| [130](decisions/130-reads-in-one-round-trip.md) | Can a follower's read be faster than ReadIndex? | It asks the leader and a majority at once | Read p50 from 2.01 to 1.42 ms |
| [10](decisions/10-rejoin.md) | How does a node with an old or empty disk rejoin? | A poll of a quorum, incarnations and a floor | Six bugs fixed; an exhaustive search finds no violation |
| [29](decisions/29-rejoin-with-changing-members.md) | How does that work while members change? | The newest handover in any log decides the quorum | 3,000 seeds pass after two fixes |
| [76](decisions/76-rejoin-without-needless-waits.md) | Why did writes wait with an intact majority? | A closed replica answers polls; an operator can confirm disks | The first write after 0.4 s instead of 43 s |
| [166](decisions/166-old-disks-in-turn.md) | Can old disks on a majority be detected? | No; the limit is stated | Not measured; two histories leave the same bytes |
| [28](decisions/28-membership-and-trust.md) | How do voters and signers change together? | At a checkpoint of the old voters | Longest commit gap 11.2 ms, against 11.0 without a change |
| [74](decisions/74-ledger-time-and-stale-answers.md) | Whose clock gives a record its time? | A majority's, from heartbeats. Superseded by 167 | Not measured |
| [167](decisions/167-record-times-from-intervals.md) | How exact is a record's time? | Round-trip intervals, and a bound in each record | Failover did not grow |

## Request identity

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [5](decisions/05-request-table.md) | How are outcomes stored for retries? | One page per changed client and flush | About 15 bytes per outcome |
| [85](decisions/85-forgetting-clients.md) | How can a client be forgotten? | A date in its ID | Not measured; 12 bytes per record |
| [150](decisions/150-one-request-identity.md) | What identifies a request? | A session, independent of principal and ledger | Replaces 795 lines of claims; 1.6% more CPU time |
| [151](decisions/151-moving-outcomes-to-version-3.md) | How do old outcomes reach cluster version 3? | They are copied while the upgrade record is applied | One pause, of 11.2 s with three million rows |
| [351](decisions/351-sorting-the-outcomes-before-the-upgrade.md) | How is that pause bounded? | An external sort before the record | 46 to 236 MiB and 0.5 to 0.8 s in 20 runs |
| [352](decisions/352-the-owner-of-a-legacy-session.md) | Who can expire the entries of a 0.2.0 outbox? | Only its first sender | Not measured; a limit remains until the upgrade is finalized |
| [155](decisions/155-clients-under-one-identity.md) | How do the clients use that identity? | Every generated ID is a session | Not measured; removes the cause of 16 open cases |
| [400](decisions/400-order-is-decided-in-one-place.md) | How does no line pass an undecided one? | The leader ends the submission, and the forwarder resends from that line | Three wrong answers end, for 0.1 µs per request |
| [401](decisions/401-an-import-finds-its-rows.md) | How does a repeated import know that its rows committed? | A node finds their records in the ledger | Exact counts without the right to read, in the same time |
| [402](decisions/402-identity-before-finalizing.md) | What do `after` and sessions get before the finalize step? | `after` is refused and the clients omit it; only sessions from before a restore wait | No wrong order, and a restored ledger serves current clients |
| [403](decisions/403-a-key-follows-its-credential.md) | How does an idempotency key survive a move of its credential? | Ask the leader under each former holder | No repeat, and no new format |
| [444](decisions/444-only-earlier-outcomes-follow-a-credential.md) | Which outcomes follow a moved credential? | Those from before the move, dated in the entry node's request table | A former principal's later keys suppress no write |
| [445](decisions/445-evidence-of-an-earlier-promotion.md) | What shows an earlier promotion? | Its published statement, or nodes held with the state of a file of 0.3.0 | A repeat completes it, and decides no second genesis |
| [470](decisions/470-ownership-follows-the-ledgers-order.md) | When is an outcome under another principal the caller's? | If the ledger's order proves it; otherwise the outcome is unknown | Four wrong answers end, and no wall clock is read |

## Ledger and write-ahead log

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [2](decisions/02-ledger-format.md) | How are chunks laid out and hashed? | Boundaries from committed records, and a footer entry per 64 versions | About 0.66 µs per record in the tree, against 1.1 |
| [3](decisions/03-write-ahead-log.md) | Buffered or direct writes to the WAL? | Buffered writes to recycled segments | Direct writes showed no gain in p99 |
| [201](decisions/201-a-smaller-wal-frame.md) | Can the WAL write fewer bytes? | Derived decisions and inline end markers | From 724 to 597 bytes per handoff |
| [24](decisions/24-history-and-proofs.md) | Do history and proofs need an index? | No: links between writes, and one cursor for a proof | A page of 100 entries has a p50 of 3 to 4 ms |
| [66](decisions/66-authenticated-chunk-reads.md) | How is a read of a chunk authenticated? | By a path through later chunk headers | Altered records are refused; a read takes 65-72 µs instead of 12-14 |

## Store

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [4](decisions/04-committed-store-and-snapshots.md) | How is a snapshot taken every 1.7 s? | Sort the interval into one table, and ingest it. Its tuning is superseded by 13 | 12-17 µs per handoff, against 17-21 |
| [13](decisions/13-store-cpu-and-write-amplification.md) | Why did the store take half of the CPU time? | A hash memtable, and filters in memory. Its level sizes are superseded by 30 | The five stores take 65 µs per handoff instead of 146 |
| [30](decisions/30-large-state.md) | What grows with 200 GB of state? | Smaller levels, background filters and delayed flushes. Superseded by 80 | Commit gaps of up to 0.6 s instead of 12.7 after a load |
| [32](decisions/32-block-cache-admission.md) | What limited the saturated rate? | One seek in 16 fills Pebble's block cache. Superseded by 80 | 12-16% more transactions a second |
| [45](decisions/45-background-work-and-the-tail.md) | What caused the tail of long runs? | Removed files; they are now freed gradually | p99.9 from 22-38 ms to 8-11 |
| [80](decisions/80-the-storage-engine.md) | Pebble's levels or an engine of our own? | Tiers that a cursor sweeps in small steps | 1,002 compaction bytes per handoff instead of 3,998 |
| [81](decisions/81-reads-and-background-work-on-one-disk.md) | How do reads and background work share a disk? | Paged tables, fingerprints and paced background reads | From 1.56 to 0.88 disk reads per handoff |
| [141](decisions/141-lookups-without-blocked-threads.md) | How does a lookup wait for the disk? | Polled reads without blocked threads. Superseded by 196 | p99 from 152 to 27 ms, with other changes |
| [142](decisions/142-the-disk-as-one-queue.md) | What fills the disk's queue? | Tables reuse removed files, and background writes yield | The disk is about 75% busy instead of saturated |
| [196](decisions/196-the-lookup-path.md) | How can a lookup read less? | Fingerprints in memory, and direct asynchronous reads | From 1.34 to 0.97 device reads per handoff |
| [200](decisions/200-scans-over-deleted-rows.md) | Why were scans slow after deletes? | The store remembers empty ranges | Not measured |
| [202](decisions/202-bytes-written-per-handoff.md) | Where do the written bytes go? | No new design; wide tiers were left off until 261 | From 2,732 to 2,490 bytes, by calculation; the target is missed |
| [203](decisions/203-bursts-of-large-compaction-steps.md) | Why do large compaction steps cause bursts? | Their credit is spread over several ingests | p99 of the rewrite rate from 9.2 to 5.3 times the ingest |
| [260](decisions/260-the-cpu-time-of-storage.md) | Where does storage spend CPU time? | Direct bulk reads, prefetched filters and a radix sort | About 15 µs less per handoff |
| [261](decisions/261-wide-tiers.md) | Can one rewrite be saved? | Up to 128 runs per tier, while writes outweigh scans | From 1,015 to 656 compaction bytes in the scale model |
| [263](decisions/263-flushes-in-the-p99.md) | What do flushes add to the p99? | All their work is paced, after a random delay | The p50 varies by 0.6 ms instead of 1.7 to 2.8; a gain in p99 is not proven |
| [262](decisions/262-the-default-memory-budget.md) | What memory does a large store get by default? | The budget grows with the store's need | Not measured |
| [330](decisions/330-fingerprint-files.md) | How do fingerprints survive a restart? | An encrypted file per table | 37-59 s became 4-5 s at 60 million keys, on a busy machine |
| [84](decisions/84-expiring-tombstones.md) | How can tombstones expire without losing histories? | A deletion index, and a replicated horizon | 202 MiB of store instead of 947 after 24 million deletes |
| [285](decisions/285-retention.md) | How do keys expire without a delete each? | Replicated cuts, with the digest in buckets | A million keys go in one record; the store stayed at 608 MB |
| [91](decisions/91-cheap-restarts.md) | What makes a restart slow? | Bounded replay, WAL summaries and concurrent opening | From 1.2-1.7 s to 0.3-0.5 s after bulk writes |

## Catch-up and repair

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [9](decisions/09-catch-up-and-repair.md) | How does a node catch up or repair itself? | It closes its replica, copies files and reopens. Partly superseded by 31 | 109 to 137 MB/s |
| [31](decisions/31-rebuilding-a-large-node.md) | What breaks in a rebuild of 200 GB? | Stable leases, parallel files and spare deltas | 218 MB/s on loopback |
| [47](decisions/47-catch-up-that-ends.md) | Why did a catch-up never end under load? | Cheaper rounds, and a rule for the last one | It ends after 9.5 s instead of 79.5 |
| [92](decisions/92-serving-before-the-old-chunks.md) | Must a new node copy old chunks before it serves? | No; it prepends them afterwards | 237 MB/s at a third of the load |
| [121](decisions/121-rebuilds-beside-the-profile.md) | Why is a rebuild slow beside the full load? | It skips archived records, and survives restarts | The target of 200 MB/s is still missed on one disk |
| [271](decisions/271-the-voters-hash-of-a-large-state.md) | Why could the voters not confirm a copy of 200 GB? | Every hash uses the resumable pass | It survives restarts, at 135 to 210 MB/s instead of 210. A second fault is fixed in 325 |
| [325](decisions/325-leases-at-every-voter.md) | Why could the voters not confirm the deltas after a long hash? | The receiver holds a lease at every peer | No unconfirmed file instead of 88 of 100, with a simulated clock |
| [326](decisions/326-the-time-of-a-rebuild.md) | What bounds a rebuild of 200 GB? | The voters hash parts in parallel, with the sequential cursor | 611 MB/s instead of 214 when idle. The p99 during a rebuild is 25 ms in one run, against a target of 20 |
| [63](decisions/63-comparing-state-between-replicas.md) | How do replicas find an altered state? | They compare state hashes after copies and scrubs | Not measured |
| [164](decisions/164-table-hashes.md) | Which table or delta is damaged? | Two lists with a hash of each file | Costs 1.5 to 8.6 ms per flush |
| [187](decisions/187-verifying-stores-without-hashes.md) | How is a store without hashes trusted? | One pass recomputes its digest. Extended by 195 | Fixes a wrong value in 2 of 300 seeds |
| [195](decisions/195-comparing-old-stores-with-snapshots.md) | Which swaps of old tables remained? | The pass also compares the snapshot files | Fixes a wrong state in 9 of 600 seeds |
| [171](decisions/171-held-versions.md) | Which member may hold the last copy? | Each declares the versions that it holds | A rebuild beside a dead voter reads 14 MB instead of 1,891 |
| [185](decisions/185-typed-repair-state.md) | How is the repair state stored and judged? | Typed faults, pure decisions and a versioned marker | Not measured; 409 decisions are unchanged |
| [300](decisions/300-lost-chunks.md) | Why did one lost chunk stop copies? | Files are ranked, and a ledger may have a gap | Six stalls closed |
| [59](decisions/59-scrubs-and-schedules.md) | How do scrubs finish on a growing ledger? | A fixed end, and a rate that follows the size | Not measured |
| [501](decisions/501-dropping-a-minimum-vote-position.md) | When may a node drop a minimum vote position that no reachable log holds? | After a confirmation, if its disk has shown no loss | Four survivors resume without `recover` |
| [520](decisions/520-a-daily-scrub.md) | How fast should a large store be scrubbed? | In a day, with pauses until the pass is overdue | Computed: 8 to 17 MB/s instead of 55 at 200 GB |
| [521](decisions/521-a-deadline-for-a-rebuild.md) | What bounds a rebuild under load? | A minimum rate that follows the store's size, and deltas copied during the hashes | 25 s instead of 88 at a fortieth of the size, with the governor at its minimum |
| [522](decisions/522-keeping-and-leaving-a-source.md) | When does a copy change its source? | After a probe of a faster peer, and not after a reset | Two copies that never ended take 22 and 9 s |
| [523](decisions/523-judging-a-source-by-its-progress.md) | How does a copy judge its source? | By its sustained rate across resets, which it remembers, and by the downloads that it would lose | Four stalls of 31 s to over 75 s take 6 to 25 s |

## Failure detection and overload

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [20](decisions/20-failover.md) | Where does the time of a failover go? | An own election timer, and a connection that closes at exit. Timeouts are superseded by 96 | The gap after a kill fell from 74 ms to about 6 |
| [46](decisions/46-latency-between-machines.md) | Why was failover slow between machines? | Paced catch-up, and a named successor | p99 under kills from 130-213 ms to 50-81 |
| [96](decisions/96-failure-detector.md) | How soon can a silent leader be noticed? | Keep-alives, and one adaptive detector | The gap after a pause fell from 55 to 19 ms |
| [97](decisions/97-relay-and-refusal.md) | What does a node without a link to the leader do? | It relays through a peer, or refuses | p99 under link cuts from 340 to 15 ms |
| [98](decisions/98-slow-nodes.md) | What does a slow node do? | A leader transfers; a starved node refuses | p99 of 18 ms with a slow disk; missed with a throttled CPU |
| [118](decisions/118-needless-elections.md) | Why were there needless elections? | A thread outside the Go runtime sends stall notices | From ten elections in ten minutes to at most one |
| [123](decisions/123-the-clients-of-a-killed-node.md) | Why did a killed node's clients wait? | An idle process holds its memory | p99 from 12.5 to 9.0 ms |
| [124](decisions/124-shedding-a-starved-nodes-clients.md) | How do clients leave a starved node? | It half-closes their connections | p99 from 148 to 8.4 ms for a follower; a leader misses the target |
| [125](decisions/125-cuts.md) | How can a cut cost less? | An earlier report, an earlier refusal and faster dials | Gap from 33 to 26 ms if the leader cannot receive |
| [73](decisions/73-admission.md) | What limits valid but heavy requests? | One admission controller with fair queues | No election instead of up to five; at most 860 MiB instead of 3,065 |
| [100](decisions/100-pacing-heavy-work.md) | How fast may heavy work run? | The latency of small commits paces it | p99 from 31-2,458 ms to 13-30 |
| [101](decisions/101-page-faults-and-collections.md) | Why did large requests cause elections? | Page faults; the heap is now mapped ahead | p99 from 108 to 45 ms |
| [102](decisions/102-cheaper-heavy-reads.md) | Which heavy reads did needless work? | Cached trees for proofs, and shorter locks | 12,521 receipts of large records a second instead of 192 |
| [127](decisions/127-neighbours-on-a-quiet-machine.md) | What still limited work beside the terminals? | Larger paced batches, and reused buffers | Streams get 49% of their idle rate instead of 30% |
| [87](decisions/87-reconnect-storms.md) | Why did a reconnect storm never end? | Handshakes in adaptive LIFO order, and rebalancing | From 7,254 to 29,733 commits/s, with the generator's fixes |
| [114](decisions/114-the-accept-queue.md) | Why did terminals never reconnect? | The accept queue is adaptive LIFO too | From 13,221 to 25,471 commits/s after a pause |
| [126](decisions/126-bursts-of-handshakes.md) | Can a burst of handshakes meet its target? | The slots stay; the oldest connection gets turns | None; both targets are missed |
| [228](decisions/228-usage-and-rate-limits.md) | Who causes the load, and how is it limited? | Counters per principal, frequent keys and a limit per node | Costs about 0.7 µs per handoff |
| [75](decisions/75-access-stalls-and-readiness.md) | Which faults of access, stalls and readiness remained? | A CA for clients, a queued log and one readiness value | Not measured |
| [77](decisions/77-the-node-that-never-listened.md) | Why did a node hang for 60 s at its start? | A race in the Go runtime; a blocking poll is gone | 0 of 1,000 starts stall instead of 50, with the race widened |
| [490](decisions/490-a-slow-node-by-its-result.md) | How does a slow node lose its terminals and the leadership? | It compares the mean time of its small writes with its peers', and refuses one write per writer | p99 of 7.7 instead of 60 ms beside a follower with half of its time; single runs |
| [491](decisions/491-each-key-is-read-once.md) | When does an entry node abandon a lookup? | Only if the leader answers requests without findings sooner | 1.04 instead of 1.12 reads per write while all disks are slow |
| [492](decisions/492-who-sustains-the-retry-storm.md) | Who sustains the retry storm? | The generator, where the nodes have enough cores; no change | None |
| [500](decisions/500-one-exclusion-list.md) | How does evidence against a voter outlast a leadership? | One list with reasons and expiry times, carried by heartbeats | 291 instead of 36 writes/s beside a slow site; 595 instead of 48 handoffs/s beside a slow preferred node |
| [493](decisions/493-only-a-local-delay-is-evidence.md) | What is evidence that a node is slow? | Only its stalls and a leader's time per read, over five samples | Three false verdicts ended; a verdict takes 6 s instead of 4 s |

## Latency and CPU time

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [17](decisions/17-commit-latency.md) | What limits a commit on one host? | Eight processors, huge pages and paced writeback | p99 from 9-12 ms to 4.7 (19) |
| [33](decisions/33-calm-and-read-latency.md) | What remains of the tail without faults? | Less timer slack, and three batches in flight. The slack is superseded by 112 | About 0.2 ms of p50 each |
| [108](decisions/108-the-floor-of-a-handoff.md) | What is the floor of a handoff's CPU time? | An estimate of 106 µs; no change | From 342 to 244 µs with 109 and 110 |
| [109](decisions/109-the-reactor.md) | Can the Go scheduler be avoided? | Coroutines on workers that block in epoll | 5% alone; see 250 |
| [110](decisions/110-batching-without-timers.md) | How are batches formed without timers? | Events clock them. Deferred sockets are superseded by 128 | From 371 to 223 µs per handoff |
| [111](decisions/111-round-trips-per-commit.md) | Should terminals move to the leader? | No | It saves 2.2 ms, but the p99 under kills is 553 ms instead of 38 |
| [112](decisions/112-four-mechanisms-judged-alone.md) | Do four tuning mechanisms pay? | Three stay, and the timer slack goes | Huge pages save about 4% of the CPU time |
| [128](decisions/128-latency-before-cpu-time.md) | Less latency or less CPU time? | Latency: client sockets are not deferred | p50 from 3.33 to 2.54 ms, for 23 µs more |
| [129](decisions/129-the-leaders-loop.md) | What limits the highest rates? | Reused buffers on the loop; then the disk | From 2.3-2.6 to 1.9 µs per handoff on the loop |
| [131](decisions/131-few-cores.md) | Does the load fit on few cores? | Shorter time slices, and an explicit batch interval | p99 from 16.0 to 13.1 ms on two cores |
| [191](decisions/191-work-on-and-off-the-loop.md) | What can leave the leader's loop? | Large hashes leave it, and small prefetches join it | The leader takes 104 µs instead of 113 |
| [241](decisions/241-shortening-the-commit-path.md) | Which of twelve options shortens a commit? | Answers are sent beside the next evaluation | About 1.6 ms less of a p99 of 11 |
| [250](decisions/250-the-reactor-against-goroutines.md) | Is the reactor worth its code? | Yes | About 80 µs less per handoff than goroutines; equal at saturation |
| [252](decisions/252-wake-ups-of-workers.md) | Would more workers shorten the waits? | No; three waiting workers stay | None: seven cost about 30 µs more per handoff |
| [6](decisions/06-http-server-and-json.md) | Which HTTP server and JSON library? | fasthttp and jx. Superseded by 251 | A handoff decodes in 1.3 to 2.5 µs, against about 10 |
| [251](decisions/251-the-http-server.md) | What does a request cost outside the replica? | A strict HTTP/1.1 package and a JSON tokenizer replace fasthttp and jx | About 9 µs less per handoff for HTTP, and 1.5 for JSON |
| [71](decisions/71-service-layer.md) | Where do the API's policies live? | A service layer with a pooled context | No further allocation per request |
| [52](decisions/52-other-workloads.md) | How fast are other workloads? | Empty ranges for queues, and growing pages | A queue's head takes 3 ms instead of 28 after 100,000 deletes |
| [550](decisions/550-why-the-ten-minute-run-was-invalid.md) | Why was the ten-minute run invalid? | Pack the request table, copy a scan's recent writes, and keep its index on a low disk | At most 20 bytes per outcome instead of 40; no ten-minute run yet |
| [551](decisions/551-rule-and-retention-at-full-size.md) | What do a rule and retention cost at full size? | Delete the backlog in about one pass, with as few requests in flight as keep up | p99 during the backlog 13 to 16 ms instead of 17 to 20, in single runs |
| [552](decisions/552-where-a-leader-kill-costs-time.md) | Where does a leader kill cost time? | No change: yielding after an election gained nothing beyond the noise | None; the p99 is 44 to 79 ms |
| [540](decisions/540-lock-convoys-on-the-commit-path.md) | Lock convoys on the commit path | An unfair mutex, counting keys outside the lock, and no surplus workers | 9 workers in place of 170 and a quarter less time in a saturated benchmark; no measurable change of the cluster's waits |
| [541](decisions/541-the-tail-of-the-commit-path.md) | The CPU time and the tail of the commit path | Small requests get their own batch before a large one | 0.9 ms beside a document; the CPU time is unchanged, and the targets are missed |

## Sites and standbys

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [345](decisions/345-commits-behind-a-shared-queue.md) | Why did commits still stop behind a shared queue? | Forwarding follows the replies, and a queue neither enlarges a window nor ends a term | 1 failure in 72 runs instead of 8 in 20; still open |
| [205](decisions/205-peer-session.md) | How do peers survive slow and flapping links? | A resumable session with a measured window | 3-7 s without a commit instead of 35 |
| [206](decisions/206-timeouts-from-link-estimates.md) | How do timeouts follow a link? | From the link's estimate | From 26 of 100 failing seeds to 2 of 400 |
| [207](decisions/207-compression-between-sites.md) | Should links between sites be compressed? | Yes, where it is measured to pay | 390 bytes per JSON commit instead of 1,051 |
| [210](decisions/210-relay-within-a-site.md) | How does an entry cross a link only once? | A follower relays it from its own log | 105 Mbit/s instead of 208 |
| [211](decisions/211-catch-up-across-sites.md) | How does a distant node catch up? | 20 minutes of WAL, and files only once | Ready after about 55 s instead of never (210) |
| [212](decisions/212-leader-placement.md) | Which site should lead? | The one with the lowest computed wait | p99 from 644 to 165 ms (210) |
| [275](decisions/275-commit-offers.md) | Can a remote write take one round trip? | The leader offers, and the follower commits | Remote p99 wait from 81 to 35 ms |
| [276](decisions/276-first-commits-across-sites.md) | Why were the first commits after a lost site late? | Small first batches and forwards | None of 2,400 seeds fails, instead of 8 of 400 |
| [277](decisions/277-clients-and-near-nodes.md) | How does a client find near nodes? | It probes their round trips | Not measured |
| [278](decisions/278-the-backlog-of-a-site.md) | How is a site's backlog sent? | Once per 2 ms | Not established |
| [215](decisions/215-standby.md) | How does a second cluster take over? | Standby nodes follow signed records; a key names the successor | A median lag of 0.4 to 1.2 s; a promotion of 4 million keys in 0.27 s |
| [340](decisions/340-one-right-to-succeed.md) | Which of several standbys may be promoted? | Only the oldest, also by a planned switch | Four orders of commands that gave two successors are refused |
| [341](decisions/341-the-drill-at-full-load.md) | Does the drill of a lost site hold at 30,000 handoffs/s? | Yes, in two checked runs; an old node sends the statement with its error | A failover in 1.3 to 1.4 s and a switch in 2.0 to 2.2 s; a new standby lagged by up to 8.2 s |
| [179](decisions/179-sites-in-bench.md) | How does `bench` model sites? | Its proxies share one link model | Not measured |
| [180](decisions/180-site-model-against-tcp.md) | Does that model match real TCP? | It stays without a congestion window | Delay and goodput agree; loss does not, with CUBIC |
| [181](decisions/181-sites-in-the-simulator.md) | How does the simulator model sites? | With the same link model | 3,100 seeds were safe; 27 of 100 missed the liveness targets |
| [393](decisions/393-deciding-a-promotion.md) | Who decides a promotion? | Single-decree Paxos among the standby's nodes, and fence changes that name their version | A planned switch keeps 100 of 100 writes after a failed `--accept-loss`, where it kept 0 |
| [394](decisions/394-what-a-node-knows-before-it-has-caught-up.md) | What may a node trust while it replays? | It asks each standby that it applies before catching up, and keeps the newest key and endpoints beside its configuration | No write is confirmed before the poll, where 51 were |
| [415](decisions/415-the-sync-marker-of-a-standby-node.md) | How does a standby node know that it has never been a member? | An unclaimed sync marker | An old disk loses no write, and a restart waits for no absent node |
| [416](decisions/416-a-successor-in-the-source-of-a-restore.md) | What does a restore do about a successor in its source? | It fails for a promoted one, and warns of any other | No silent loss of a successor's writes and revocations |
| [420](decisions/420-repairs-on-a-standby.md) | How does a standby repair its files? | The members' scrub, repairer and marker, with its own sources | A switch verifies the standby before the fence |
| [421](decisions/421-leaving-a-slow-member.md) | When does a standby leave a member? | After 2 s without a page, or a round that waited 1 s | Lag with a paused member 10.2 s to 2.2 s |
| [422](decisions/422-index-of-refusals.md) | How are refusals exported under the fence? | An index in memory, built before the fence | `prepare` takes 0.27 s with 8,640,000 keys |
| [449](decisions/449-a-standby-node-that-moves.md) | What does a sync marker prove once a standby node has moved? | The promotion names one marker for each node, and a restarted node excludes no earlier promotion | No old disk votes, and no second history starts |
| [450](decisions/450-damage-around-a-promotion.md) | What does a node do about damage around a promotion? | It repairs after the decision, and reports a truncation before it | A damaged successor serves, and a failover waits for the node with the records |
| [510](decisions/510-judging-a-route.md) | When has a relay failed? | When a hop of its route is slower than the follower's own link. A silent relay is not barred, and the roles swap | A site with pauses returns in 37 and 40 s, instead of 47 and over 77 |
| [511](decisions/511-compressing-once.md) | When does a leader compress? | Once per entry, and on a short link with spare bandwidth only for a large saving | An entry for four peers takes 16 µs instead of 44 at 2 ms, and 21 instead of 39 at 10 ms |
| [512](decisions/512-appends-behind-a-shared-queue.md) | Why did commits still pause behind a shared queue? | Followers defer the appends of a leader that asks for an election, and a long queue limits every link | No gap above 13 s in 100 runs |
| [513](decisions/513-probing-the-direct-route.md) | Is a bottleneck the relay's or its site's, if the round trips are equal? | Probe the direct route while the relay falls behind the commits | The case passes 8 of 8 runs instead of 1 of 4 |

## Archive

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [26](decisions/26-archive.md) | Who uploads, and what is trusted? | The first member uploads, and each node attests | No gross effect on the p99 |
| [27](decisions/27-pruning.md) | What does a node remember of pruned chunks? | One marker file | Ready in 100 ms instead of 363 with 95,164 chunks |
| [57](decisions/57-archive-is-whole.md) | Is the archive whole, and of this ledger? | Compare roots before each write, and inspect listings | An alarm 9 s after a deletion |
| [58](decisions/58-archive-lag.md) | How is the open chunk archived? | As increments that are merged | A lag of 3.8 to 7.9 s instead of up to two days |
| [119](decisions/119-the-bound-on-the-archives-lag.md) | Why did the lag exceed its bound? | Overlapping uploads, and backpressure on bulk writes | A peak lag of 2.2 to 8.5 s instead of 49 |
| [86](decisions/86-archive-compression.md) | How small can the archive be? | Columns with Zstandard | JSON chunks take 26% of their size |
| [120](decisions/120-the-archives-disk-traffic.md) | How often is each byte read and written? | Hashes from memory, and a shared read before pruning, since removed (144) | From 12.4 to 5.2 passes, counted from the code |
| [385](decisions/385-confirming-listings.md) | How is the end of a listing confirmed? | By the listing of versions; nodes prune nothing in a bucket that needs it | A restore finds the objects behind any number of delete markers |
| [386](decisions/386-reads-before-a-removal.md) | What must a removal read? | The whole ledger for a silent member, and no read from before its first attempt counts | Two ways to lose a last copy are closed |
| [387](decisions/387-what-an-audit-covers.md) | What does an audit's verdict cover? | The whole selected range; a later attestation implies the earlier records | No "ok" across a gap, and no failure after a rebuild |
| [388](decisions/388-checking-shared-chunks.md) | How are shared chunks checked? | Each checked chunk is read, and the rest are listed | A missing chunk of any age fails the restore |
| [530](decisions/530-every-byte-of-a-handoff.md) | Who reads each byte of a handoff, and which passes can go? | Keep every check; cache pruned indexes and proof hashes, and pass readahead between steps | Compaction reads 1.55 bytes per written byte instead of 1.81; a pruned receipt takes 104 KB instead of 161 in a model. One disk is still overloaded |
| [531](decisions/531-takeovers-in-an-overload.md) | How do takeovers of uploads stop feeding an overload? | An upload ends once its records are archived | 237 bytes of chunk uploads per handoff and replica instead of 323, in one overloaded run each |
| [532](decisions/532-pruning-after-a-restart.md) | How does a restarted node know that the archived chunk equals its own? | It authenticates the object against its Merkle tree, and compares the header | No unpaced read of 64 MiB per chunk; by calculation, not timed |
| [533](decisions/533-increments-do-not-wait-for-a-chunk.md) | May increments wait for the upload of a partly archived chunk? | No; that part of 531 is undone | With a refused chunk, the archive holds all 711 versions instead of 165 |

## Backup, restore and recovery

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [36](decisions/36-backup-and-restore.md) | How does a state enter a new ledger? | One transaction per key. Superseded by 64 | 3 to 4 µs per key |
| [64](decisions/64-a-restore-continues-the-ledger.md) | Can a restore keep the history? | It continues the parent's versions and tree | 4.6-6.2 s of CPU time instead of 8.6-10.1 |
| [48](decisions/48-restore-fencing-and-deployment.md) | How are old clients and nodes fenced? | Retired client IDs, and a header with the ledger's ID. The former is superseded by 65 | Not measured |
| [65](decisions/65-old-requests-and-revocations-after-a-restore.md) | What happens to old requests and revocations? | A ledger tag in client IDs, superseded by 150; revocations stay | Not measured |
| [168](decisions/168-restore-terms.md) | How do restores get distinct terms? | A random first term | A collision has a chance of about n in 2^40 |
| [60](decisions/60-verifying-a-backup.md) | How much does a backup verify? | The newest state, all names, and a continuing scrub | A run without changes takes 5.8 s of CPU time for a million keys |
| [116](decisions/116-pipelining-the-backup.md) | Why was a backup slow? | Concurrent pages, files and compression | Records at 190 MB/s instead of 31 |
| [61](decisions/61-reading-damaged-sources.md) | How much damage can a recovery read past? | Each record comes from any intact copy | A replay takes 6.0 s from a snapshot, and 11.0 s without |
| [62](decisions/62-authenticating-snapshots.md) | How is a snapshot authenticated? | The voters sign a hash of all rows | 0.7-0.9 µs per handoff, extrapolated, against 4 for LtHash |
| [148](decisions/148-restore-to-an-unsigned-version.md) | May `restore --to` accept an unsigned version? | No | Not measured |
| [165](decisions/165-unmarked-logs.md) | May `recover` trust a log without an end marker? | Only with `--accept-unmarked-log` | Not measured |
| [390](decisions/390-merge-of-discarded-settings.md) | What does a new ledger take from discarded system keys? | One declared merge for each kind, which only restricts | Six cases fixed; a test fails for a kind without a merge |
| [391](decisions/391-conditions-of-a-restored-request.md) | How can a restored ledger tell a retry from a reused ID with other conditions? | A hash of the conditions in the record, at cluster version 4 | None yet; the case is open |
| [430](decisions/430-a-standby-that-missed-a-new-key.md) | What stops a cluster whose standby missed a new key? | A former key in a registered standby's answer; a second statement for clients | No two ledgers confirm writes |
| [431](decisions/431-settings-in-replaced-entries.md) | What is merged from an entry that never committed, and beyond 32 rules? | Only a principal's restriction; the operator names the rules to drop | No policy or rule ends by default |
| [432](decisions/432-what-an-audit-by-time-reads.md) | What must an audit check before it succeeds? | Every removal, and the newest time evidence | No exit status 0 for an unchecked removal or a misdated record |
| [433](decisions/433-old-disks-in-a-replacement.md) | Who checks a replaced member's old disk? | The leader, before the removal | No last copy is given up, and readiness is as fast as before |
| [454](decisions/454-read-at-of-a-refusal-without-a-version.md) | How does a refused addition advance the session token? | A linearizable read on the entry node | No older session read, with no change of a client |
| [455](decisions/455-restore-reads-the-whole-shared-history.md) | Does a restore read old shared chunks? | All, unless a flag says otherwise | Exit status 0 means a usable history |
| [456](decisions/456-saving-principals-before-a-refusal.md) | When must the saved principals be durable? | Before a 401 | No refused credential returns after a crash |

## Audit

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [37](decisions/37-python-verifier.md) | Is the format page enough for a second verifier? | A Python verifier was written from it | Both agree on 600 alterations; one forgery was closed |
| [69](decisions/69-audit-prints-only-signed-records.md) | What may an audit print? | Only signed records | Not measured |
| [184](decisions/184-every-voter-must-attest.md) | Which attestations must exist? | Those of every voter | Not measured |
| [231](decisions/231-parallel-replay.md) | How does a replay use many cores? | A parallel sort, and a saved state | 1.2 million records a second on 16 processors |
| [291](decisions/291-replay-at-600-megabytes.md) | Can a replay reach 600 MB/s? | A radix sort, and parallel second reads | 30% more on 4 cores; 747 to 801 MB/s on 16 |
| [290](decisions/290-costs-that-followed-the-age.md) | Which costs grew with the ledger's age? | A search for chunks, and signed snapshots | `audit get` makes 150 requests instead of 12,969 |

## Security

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [22](decisions/22-tls.md) | How does TLS identify a peer? | By a URI with the ledger and node ID | Its CPU cost is below the noise |
| [23](decisions/23-principals.md) | How does a revocation reach a lagging node? | The leader compares the version of the entry node's table | One comparison and about 4 bytes per request |
| [172](decisions/172-pins.md) | Who checks a certificate's pin? | The leader, by a system key | Not measured; a read per write had cut 3,005 writes/s to 552 |
| [225](decisions/225-receipt-of-an-author.md) | Does an author get its own receipt? | Yes, for keys without an earlier write | Not measured |
| [410](decisions/410-proof-of-the-member-key.md) | How does the peer port know a member? | A signature of the TLS key, and for old releases the member's address | A CA for clients in `ca.crt` creates no member |
| [411](decisions/411-the-anonymous-share.md) | What do callers without a credential get? | One queue of 5,000 requests a second, and bounded parsed handshakes | The median write under a flood fell from over 300 ms to 6 ms |
| [412](decisions/412-guards-in-the-node.md) | Where are the guards of principals? | In the node | HTTP and old clients get them too |
| [440](decisions/440-confirmed-time-for-peers.md) | Which majority's time may refuse a peer? | One that a round confirmed in the last 13 s | Members reconnect after a corrected clock error |
| [441](decisions/441-a-reserved-rate-for-each-connection.md) | How long may an anonymous request wait? | A rate for each connection, and a wait before the response | A first write beside a flood fell from 5 s to 0.03 s |
| [442](decisions/442-the-marker-validates-undisclosed.md) | When is `undisclosed` valid? | Only with a field in the sync marker that 0.3.0 drops | A refusal that an older client showed never executes |

## API features

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [25](decisions/25-watch.md) | Where do a watch's events come from? | Shared readers of the chunks | 100 lagging watchers read 99,999 records instead of 7.5 million |
| [227](decisions/227-watch-partitions-and-cursors.md) | How are watches divided and resumed? | Partitions by key, and cursors that name the ledger | Not measured |
| [67](decisions/67-scans-as-of-a-version.md) | How does a scan keep one version? | An undo index that spills to disk | 62,000 to 122,000 keys a second |
| [122](decisions/122-scans-that-change-their-node.md) | How does such a scan change its node? | It redoes from a retained flush point | 44,000 to 50,000 keys a second under kills, against 23,000 to 36,000 |
| [226](decisions/226-reverse-scans-and-counts.md) | How do reverse scans and counts work? | A reverse cursor, and pages without items | A million keys are counted in about 0.9 s |
| [106](decisions/106-additions.md) | How do many terminals update one counter? | The leader evaluates additions | 87,000 to 105,000 commits/s instead of 160 to 310 |
| [107](decisions/107-reads-by-time.md) | How is a time resolved to a version? | By bisection, without an index | A p50 of 2.25 ms in a ledger of 1 GB |
| [220](decisions/220-prefix-conditions.md) | How is a condition on a prefix checked? | An index of ranges in the speculative state | About 2% of the leader's CPU time |
| [221](decisions/221-failures-of-a-refusal.md) | How does a refusal list all its failures? | The entry node reads at the refusal's version | 50 failed holds are listed in 14 ms |
| [35](decisions/35-import.md) | How does an import resume without state? | Its client ID is a hash of the rows | Not measured |
| [183](decisions/183-import-layouts.md) | How is a table's layout found? | The import refuses a file with two readings | Four files no longer give wrong keys; 39 more of 3,000 need flags |
| [70](decisions/70-input-changed-in-silence.md) | Which input was changed in silence? | Strict flags, bodies, CSV cells and credentials | None of 297 variants is misread |
| [38](decisions/38-openapi-and-release.md) | How does the OpenAPI file stay true? | It is tested against the server | Not measured |
| [78](decisions/78-documented-procedures-and-proxies.md) | Why did documented procedures and proxies fail? | Trust from the members' files, and streams that suit nginx | Not measured |
| [380](decisions/380-ages-from-monotonic-clocks.md) | How old is a key? | Monotonic clocks measure it, and the leader stores it in the ledger | No clock error removes a key early or stops expiry |
| [381](decisions/381-reads-by-time-after-a-jump.md) | What does a read by time do after a jump of the clocks? | It fails in the periods that the leader has recorded | No stale answer, also after the future time has arrived |
| [435](decisions/435-ages-at-an-upgrade.md) | Which ages do keys have after the upgrade from 0.3.0? | The next leader adopts that release's time once | No loss from a later wrong clock, and no restart of ages in a rolling upgrade |
| [436](decisions/436-ages-across-restarts.md) | When does a leader store the ages? | Also at the start of its term, at each doubling of it, and before a stop | Frequent restarts do not stop expiry |
| [437](decisions/437-gaps-in-attestations.md) | What excuses a gap in the attestations? | A checked later root, or a majority for a removed voter | One key cannot alter a chunk unnoticed |
| [375](decisions/375-progress-of-prefix-checks.md) | How does a request keep its loaded prefixes? | A window for each missed prefix, apart from the cache | Eight ruled transactions commit in 0.8 s instead of never |
| [376](decisions/376-the-cost-of-a-refusal.md) | What may the failures of a refusal cost? | The current state first, and the ledger for a few refusals at a time | 6,000 answers a second after a burst, instead of a few hundred |

## Clients

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [7](decisions/07-client-retries-and-hedging.md) | How does a client leave a paused node? | It hedges after three median latencies | p99 of 67 ms under leader pauses, against 303 |
| [103](decisions/103-member-discovery.md) | How does a client learn of new members? | From a response header | Not measured |
| [104](decisions/104-the-outbox.md) | How does an offline terminal send its backlog? | An outbox with batches of 32. Its IDs are superseded by 155 | About 4,700 handoffs/s, against 313 one at a time |
| [117](decisions/117-outbox-copies-and-restored-retries.md) | What may a copy of an outbox repeat? | Each entry stores its ID. Superseded by 155 | Not measured |
| [105](decisions/105-the-python-client.md) | How does the Python client hedge? | Non-blocking sockets on the caller's thread | p99 of 9.3 ms with a paused follower |
| [230](decisions/230-thin-clients.md) | How large must further clients be? | A required core, and optional features | About 1,500 lines for TypeScript and 2,350 for Java, against 3,800 |
| [405](decisions/405-ownership-of-the-java-outbox.md) | How does the Java outbox own its directory with only POSIX locks? | Renew the lock, and check the inode and the size around each change | No entry is overwritten after a backup |
| [406](decisions/406-session-token-of-a-refusal.md) | Which ID does a refusal add to the session token? | The entry node's committed ID, as `read_at` | A session read includes what a refusal showed, deletions too |
| [407](decisions/407-undisclosed-batches.md) | How does a new process know that no result of a batch was seen? | A synced record before the first result | A restart before a promotion voids no entry; two more syncs per batch |
| [408](decisions/408-saved-members-of-other-endpoints.md) | What happens to the saved members of other endpoints? | They move to a file named by their hash | One run with other endpoints no longer hides the standby |
| [425](decisions/425-progress-of-attempts.md) | How do Java and TypeScript bound attempts and connections? | Own progress timers, a measured hedge delay, and a growing window of calls | 3,000 concurrent puts commit, and large writes pass two paused nodes |
| [426](decisions/426-actions-after-failures.md) | Which failures do calls, watches and senders retry? | One table, and a matrix that tests all four clients | No watch or sender ends at a brief fault |
| [427](decisions/427-candidates-of-a-successor.md) | Where does a client behind a proxy go after a promotion? | It keeps its endpoints, and tries the successor's as candidates | A terminal behind a firewall keeps working |
| [473](decisions/473-probe-before-a-large-write.md) | How do Java and TypeScript tell a paused node from a slow uplink? | A probe of `/readyz` selects the node of a slow large write | A first write of 70 kB at 20 kB/s commits in 3.7 s, where it timed out |
| [474](decisions/474-growth-of-the-call-window.md) | How does the TypeScript client's window grow? | Also with time, while the event loop is idle | 1,000 gets at a round trip of 700 ms succeed in 2.8 s, where 231 failed |

## Upgrades

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [55](decisions/55-finalizing-an-upgrade.md) | When does a new format begin? | At a finalize step, behind a minimum version in each handshake | Not measured |
| [56](decisions/56-testing-upgrades.md) | How is compatibility tested? | The simulator, stored files and the real old binary | No client error in 891,684 commits |
| [160](decisions/160-refusing-old-releases.md) | Should releases before 0.2.0 remain peers? | No; they are refused | Removes the cause of 13 open cases |
| [163](decisions/163-migration-of-old-stores.md) | How do old stores open without Pebble? | They are converted | Removes a second engine of 438 lines |
| [162](decisions/162-rehearsing-the-upgrade-to-version-3.md) | Does the upgrade to version 3 survive faults? | A rehearsal with kills and reversals | Three runs passed every check |

## Many clusters on a host

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [34](decisions/34-fleet.md) | What does an idle node cost? | Heartbeats and processors follow the load | An idle follower takes 0.4% of a core instead of 1.6% |
| [134](decisions/134-the-fleet-on-separate-machines.md) | Do 300 clusters run on 40 machines? | Independent commands, and fixed groups of hosts | The median cluster's p99 is about 90 ms instead of 200 |
| [135](decisions/135-pacing-on-a-crowded-host.md) | When should a node space its batches? | When other processes keep the host's cores busy | The median cluster's p99 from 264 ms to 72-92 |

## Tests and benchmarks

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [8](decisions/08-load-generator.md) | How does the generator check every answer? | Values name their writer | 32 bytes of history per handoff |
| [177](decisions/177-a-generator-that-keeps-up.md) | Why did the generator lag? | A mapped heap, and a goroutine that yields | p99.9 of its lag from 12.2 to 2.8 ms |
| [79](decisions/79-the-production-profile.md) | Which load is the benchmark? | A production profile with a cache limit and back-office traffic | Not measured |
| [175](decisions/175-the-cache-misses-of-a-full-size-node.md) | How does a small store miss its cache as 200 GB do? | 24 bytes of cache per key | A hit rate of about 30% instead of half |
| [176](decisions/176-a-disk-per-node.md) | How does each node get a disk on one host? | Loop devices that replay a real disk's delays | Its throughput within 8%, and about twice its latency |
| [11](decisions/11-simulator.md) | How are rare interleavings reached? | A deterministic simulator of the production code | 100,000 seeds pass; one stall was found |
| [12](decisions/12-chaos.md) | How are real processes tested under faults? | `ledgerkv chaos`, with a linearizability check | Two bugs found; 540 leader changes passed |
| [16](decisions/16-mutation-checks.md) | Can the tests fail? | Mutations through `go test -overlay` | 72 mutations run in 152 s |
| [42](decisions/42-soak.md) | How does a run of hours fit on one disk? | It checks and discards as it goes | Two hours with 2,400 faults passed |
| [99](decisions/99-injecting-slow-and-lossy-faults.md) | How are slow disks, CPU limits and loss injected? | seccomp, SIGSTOP and a socket filter | Not measured |
| [44](decisions/44-flaky-tests.md) | Why were tests flaky? | Each cause was removed, two of them in the product | From 6 of 54 failed runs to 0 of 12 |
| [147](decisions/147-two-tests-that-failed-under-load.md) | Why did two tests fail under load? | Both assumed too much, and were corrected | Not measured |
| [93](decisions/93-the-cost-of-ci.md) | Why was CI slow? | Fewer repeats under the race detector, and concurrent steps | From 24 to 10.5 minutes with cold caches, on more cores |
| [189](decisions/189-test-tiers.md) | How can the default tests fit two cores? | The build tag `process` for the full tier | Under 10 minutes instead of 25 after the first step |

## Structure of the code

| Entry | Question | Choice | Gain |
|---|---|---|---|
| [51](decisions/51-design-review.md) | What must change before the API is public? | One form per audit operation, and one job per file | Not measured |
| [94](decisions/94-duplicates-and-the-idle-node.md) | What was written twice? | Four duplicates went; `html/template` is banned | The binary fell from 56.9 to 45.2 MB |
| [140](decisions/140-the-review-of-the-first-release.md) | What remained of the first design review? | One plain HTTP client; the rest stays | Not measured |
| [161](decisions/161-decisions-by-error-text.md) | Which decisions depended on an error's text? | Typed refusals; repair followed in 185 | Not measured; one bug fixed |
| [301](decisions/301-node-packages.md) | What should `server/node` contain? | Only the wiring | From 9,509 lines to about 2,700 |

## Measurements

| Entry | Subject | Result |
|---|---|---|
| [19](decisions/19-measurements.md) | The baseline against the first tuning, and etcd | p99 from 9-12 ms to 4.7; from 71,000 to 119,000 commits/s |
| [21](decisions/21-separate-machines.md) | Five separate machines, and ten clusters | 30,000/s hold; the tunnel gives a p99 of 37 to 95 ms |
| [43](decisions/43-measurements-with-all-features.md) | Did the features of 0.1.0 cost speed? | No latency; from 375 to 405 µs per handoff |
| [54](decisions/54-measurements-of-the-release.md) | Release 0.1.0 | p99 of 5.0 ms, and 6.1 under leader kills |
| [89](decisions/89-the-full-size.md) | One node with 1.2 billion keys | p99 of 66 ms over ten minutes |
| [90](decisions/90-large-state-and-faults-between-machines.md) | A large state and faults between machines | Cuts and pauses cost under half as much as in 0.1.0; 20 ms is missed |
| [145](decisions/145-what-the-first-fixes-cost.md) | What did the fixes for 0.2.0 cost? | 5% more CPU time, and 10% more disk bytes |
| [178](decisions/178-release-0.2.0-on-the-full-size-profile.md) | Release 0.2.0 on the full-size profile | The leader reads 1.4 blocks per handoff; no run with a disk per node is valid |
| [182](decisions/182-release-0.2.0-across-sites.md) | Release 0.2.0 across sites | A second site falls behind on a link of 150 Mbit/s |
| [188](decisions/188-cost-of-cluster-version-3.md) | What does cluster version 3 cost? | 0.9% more disk bytes, which three runs cannot establish |
| [233](decisions/233-the-full-size-profile-after-the-redesign.md) | The full-size profile after the redesign | p99 of 16.4 ms against 19.6, in one valid run each |
| [234](decisions/234-figures-of-release-0.2.0.md) | The manual's former performance pages | The figures of 0.2.0 beside those of 0.1.0 |
| [235](decisions/235-three-pairs-beside-release-0.2.0.md) | Three alternating pairs beside 0.2.0 | Full-size p99 of 13.8 ms against 19.8; equal CPU time; no gain with a small state |
| [331](decisions/331-leader-faults-at-full-size.md) | What requests wait for after a leader fault at full size | Mostly the 200 ms after the fault, on a host without spare CPU time; the target is missed |
| [240](decisions/240-what-the-slowest-commits-wait-for.md) | What the slowest commits wait for | No segment decides; without collections and documents, the p99 is a tenth to a fifth lower |
| [270](decisions/270-five-nodes-at-full-size.md) | Five nodes with 1.2 billion keys each | They carry 30,000/s with right answers. The p99 was 2.1 times a small state's in the one usable pair, and no rebuilt node was seen to serve |
| [335](decisions/335-the-cpu-time-by-cause.md) | The CPU time by cause | No cause has over a fifth. A large filter is built five times as fast; the total is unchanged, also with profile-guided optimization |
| [365](decisions/365-figures-of-release-0.3.0.md) | Release 0.3.0 beside 0.2.0, the first version and etcd | Full-size p99 of 16.8 ms against 23.7; no gain with a small state; ten minutes on a shared disk were overloaded |
| [320](decisions/320-where-the-time-goes.md) | Where the time goes at full size | The p99 is 3.2 times the limit in the emulation. On five shared machines, steal time saturates the terminals |
| [321](decisions/321-where-the-full-size-breaks.md) | Where the full size breaks | At 42,000/s on shared machines, with no headroom during a rebuild, and under a leader with slow reads. Nothing was lost |
| [322](decisions/322-where-the-time-goes-in-release-0.3.0.md) | Where the time goes in release 0.3.0 | Calm, the median is 1.6 times the limit and the p99 3.5 to 7. With a rebuild and one slow machine, the rate was not kept. A wiped node served after 15 minutes |
| [480](decisions/480-the-cost-of-the-fixes-for-the-main-job.md) | The main job before and after the fixes since 0.3.0, with a small state | No difference beyond the spread of three pairs |
| [481](decisions/481-where-the-time-goes-before-the-headroom-work.md) | Where the time goes before the headroom work | No cause has over a fifth of a node's CPU time; all runs were invalid |
| [488](decisions/488-where-the-time-goes-after-the-headroom-work.md) | Where the time goes after the headroom work | A valid ten-minute run, with a p99 of 12.5 ms; waits and CPU time are unchanged |
| [570](decisions/570-rebuild-and-highest-rate-at-full-size.md) | Does a wiped node serve in 20 minutes under load, and does the full size sustain 60,000/s? | Measured on five machines each | Both missed: about 46,000/s against 41,000 for 0.3.0; the slower voter's hash would take over 30 minutes |

## Reviews and independent checks

| Entry | Subject | Result |
|---|---|---|
| [18](decisions/18-promise-check.md) | The promises, in four rounds between machines | No safety promise was violated |
| [113](decisions/113-promise-check-at-full-rate.md) | The promises at the full rate | No loss or wrong answer; one stall fixed, and the archive's lag missed |
| [143](decisions/143-seeds-and-promises-after-the-speed-work.md) | Seeds and promises after the speed work | 14 of 100,000 seeds failed; the promises held |
| [350](decisions/350-the-checks-of-release-0.3.0.md) | Release 0.3.0 as a user: the upgrade, stored data and installation | Those passed. On two busy cores, the tests took 11.4 minutes and the main job missed its rate |
| [370](decisions/370-the-final-checks-of-release-0.3.0.md) | The final checks of release 0.3.0 | 100,000 seeds and the promise check passed; the soak exceeded its limit for the archive |
| [149](decisions/149-the-checks-of-release-0.2.0.md) | The checks of release 0.2.0 | 532 cases passed, and 57 open ones failed |
| [346](decisions/346-rate-of-the-promise-check.md) | Did the promise check across sites become slower? | Only with a generator of four processors, which now gets 16 | 29,700/s for both builds, in one run each; the cause is not established |
| [310](decisions/310-promise-check-across-sites.md) | The promises across sites, as one command | No loss or wrong answer; one stall fixed |
| [355](decisions/355-promises-of-release-0.3.0.md) | The promises of release 0.3.0, and their check | The checker covers the requests of cluster version 3 and a standby |
| [360](decisions/360-second-test-of-release-0.3.0.md) | The last changes of release 0.3.0 under faults, and their changed tests | No loss or wrong answer; one slowdown at round trips above 500 ms |
| [39](decisions/39-review-of-clients-and-access.md) | Clients and access | 14 faults fixed |
| [40](decisions/40-review-of-the-core.md) | The core after membership, archive and backup | Four faults fixed |
| [49](decisions/49-review-against-raft-and-pebble.md) | The use of Raft and Pebble, against their sources | Four defects in the handling of disk faults fixed |
| [50](decisions/50-reading-against-s3-and-http.md) | The use of S3 and HTTP libraries | 13 defects fixed |
| [53](decisions/53-review-before-the-release.md) | The last changes before 0.1.0 | Five defects fixed |
| [82](decisions/82-review-of-upgrades-restores-and-answers.md) | Upgrades, restores, answers and access | Six faults fixed |
| [83](decisions/83-review-of-restorability-and-authentication.md) | Restorability and authentication | Eleven faults fixed |
| [88](decisions/88-review-of-the-engine-expiry-and-compression.md) | The engine, expiry, compression and rejoin | Three faults fixed |
| [115](decisions/115-review-of-the-reactor-the-detector-and-rebuilds.md) | The reactor, the detector, rebuilds and outboxes | Four faults fixed |
| [41](decisions/41-trial-from-the-readme.md) | A trial from the README | Every procedure worked; 14 findings fixed |
| [137](decisions/137-following-the-guides.md) | The guides, followed without the source | Ten steps corrected |
| [138](decisions/138-caveats-that-were-faults.md) | Which caveats of the manual were faults? | Four were, and are fixed |
| [146](decisions/146-contradictions-between-documents.md) | Contradictions between documents | 15 pairs of statements resolved |
| [139](decisions/139-second-reading-of-changed-fault-tests.md) | Changed fault tests and the promise checker | Weaker checks were made strict again |
| [144](decisions/144-second-reading-of-changed-tests.md) | The tests that the fixes for 0.2.0 changed | Nine tests tightened |
| [186](decisions/186-changed-tests.md) | The tests that changed since 0.2.0 | Eight groups restored, and two weaker |
| [232](decisions/232-changed-tests.md) | The tests that the new transport and read path changed | Four groups restored, three weaker, and one regression fixed |
| [305](decisions/305-changed-tests.md) | The tests that the new HTTP server, commit offers and retention changed | Three checks restored, one of them in part |
| [460](decisions/460-test-of-the-core.md) | Recorded histories of release 0.3.0 under faults | No violation in 963,803 requests; six bugs of standbys |
| [461](decisions/461-test-of-the-clients.md) | The clients of release 0.3.0 | Six bugs, one of them a loss |
| [462](decisions/462-test-of-the-operators-tools.md) | The operator's tools of release 0.3.0 | Eleven bugs, four of them losses |
| [463](decisions/463-test-of-prefixes-and-restored-settings.md) | The fixes of prefixes and of restored settings | One regression, and one older loss |
| [464](decisions/464-test-of-retention-and-archive-fixes.md) | The fixes of retention and of the archive | Ten bugs, five of them regressions |
| [465](decisions/465-test-of-order-and-succession-fixes.md) | The fixes of order and of succession | Three bugs, two of them regressions |
| [466](decisions/466-test-of-access-and-client-fixes.md) | The fixes of access and of the clients' state | Four regressions |
| [467](decisions/467-test-of-promotion-and-standby-fixes.md) | The fixes of promotions and of a running standby | Six older bugs, two of them losses |
| [468](decisions/468-test-of-client-stalls-and-moved-keys.md) | The fixes of the clients' stalls, and of keys whose credential moves | Six bugs, four of them regressions |
| [482](decisions/482-test-of-rejoins-and-slow-nodes.md) | Confirmed rejoins, exclusions and slow nodes | Three regressions |
| [483](decisions/483-test-of-rebuild-changes.md) | The changes of a rebuild, and range verification | Four regressions |
| [484](decisions/484-test-of-outcomes-scans-and-backlog.md) | Packed outcomes, paged scans and the retention backlog | One incomplete fix |
| [485](decisions/485-test-of-relays-and-commit-path.md) | Relays and the commit path | One incomplete fix |
| [486](decisions/486-test-of-archive-traffic-changes.md) | Pruning, uploads, pruned reads and compaction | One older bug |
| [487](decisions/487-test-of-second-fixes-of-slow-nodes.md) | The second round of those fixes | One regression, and one older bug |
