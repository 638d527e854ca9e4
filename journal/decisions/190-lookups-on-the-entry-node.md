# Lookups on the entry node

## Problem

With the cache misses of 200 GB, the leader read its disk 1.4 times per handoff, which is 43,000 reads a second, while the other four disks read 1,000 each ([178](178-release-0.2.0-on-the-full-size-profile.md)).
Lookups were also a third of its CPU time. [15](15-alternatives.md) had deferred this change until one disk was the limit, and named three costs: the leader must retain more of its speculative layer,
every resubmission after an election falls back to the leader's disk, and any node's bad read can enter the ledger.

## Options

| Option | Verdict |
|---|---|
| Validate against the speculative layer, and retain it back to the slowest entry node | Not built. The layer starts empty in each term, so a new leader would read the keys of every waiting request, up to 4,000 at once |
| Validate against the leader's memtables | Chosen. Every replica already holds the writes of the last 0.8 s or more, in any role, so findings survive an election and the sequencer's eviction does not change |
| Send the stored rows | A row has up to 32 KiB, and the leader would still hash it. A finding has 1 to 40 bytes |
| Read on two nodes and compare | Not built. It would tolerate a follower that lies, but it doubles the reads, which gives about 22,000 a second on every disk, and each request waits for the slower of two |
| Partition the keys among the nodes | Not built. Each cache would hold a fifth of the keys, but a request needs another round trip, and any slow node delays everyone |
| Read the request table on the entry node too | Not built. Active clients are in memory, and the lookup takes 1.2 µs. Its answers leave the leader without a commit, so they should rest on no other node |

## Why an accepted finding is right

Let the entry node's reads see states from version S, which it notes before the first, up to its log position E, which it notes after the last. Let A be the leader's applied position when it validates, which is within its prefetch.

1. **The entry node's states are the leader's.** The finding carries E's index and a 64-bit hash of its term, index, version and state digest. The leader requires that hash among those of the last 4,096 entries that it has applied or proposed.
   The digest sums the hash of every key, version and value, and a later record subtracts the hash that the leader saw, so a replica that once applied another write keeps another digest.
   An entry node reports only what it has applied, so E is committed, and it is in the log of any active leader that recognizes it.
2. **The read is right for that state.** Each block is verified against a hash tree whose root the process holds, and the roots against the `MANIFEST` and the lists of hashes at each start. Any failed read leaves the whole group without findings.
3. **It is still current.** If the leader's memtables begin at or before S and hold no write of the key after S, the key is equal in every state from S through A. If the read saw a state after A, the writes in between are in the speculative layer, which overrides the finding.
4. **From there on it is an ordinary prefetch.** The layer has every write after the prefetch's start, and the fence drops the prefetch after a rollback.

F1 is a read in one term whose version is allocated in the next. A finding may cross terms, because it says nothing about speculative state, and each leader validates it anew under its own fence.
The plan was to send the leader's rollback epoch too. It would add nothing: the check that the epoch guards runs on the leader, inside the fence, and comparing epochs would only discard good findings after each election.

| Situation | Why nothing goes wrong | Test |
|---|---|---|
| A write between the read and the evaluation, in the active memtable, a frozen one or a table | Step 3, or the leader reads for itself | `TestH33FindingThatALaterWriteSupersedes` |
| The entry node applies entries between its reads | S precedes all of them | `lookup/TestAcceptedFindingsEqualTheLeadersLookups` |
| It lags, or is ahead of the leader's apply | Step 3; the leader also records its proposals | `TestH33EntryNodeThatLags`, `TestH33EntryNodeAheadOfTheLeader` |
| A rollback or a new leader | Step 4 | `TestH33FindingsAcrossARollback` |
| A deposed leader gets findings from a later term | E is not in its history, and it can commit nothing | Random seeds |
| The entry node applied another record under the same ID, as after a forced rejoin | Step 1 | `TestH34DivergedEntryNode` |
| A damaged block | Step 2 | `TestH34DamagedTableOfTheEntryNode` |
| A store under review, or an unconfirmed copy | It supplies no findings, even where it serves because no other voter can | `TestH34UntrustedStoreSuppliesNoFindings` |
| Tables that were hashed as they were found, or that have no hash tree | No findings until a majority has the same state hash, and until compactions have replaced those tables | `tests/TestAlteredFollowerDecidesNoCondition` |
| A tombstone expires in between | A link may name an expired delete or none, as it already could on the leader. The entry node's horizon is a committed one | `TestRandomExpiry` |
| A catch-up or a rebuild | The replica is closed, and its requests end with it | `TestRandomRebuilds` |
| A restore | The new ledger has another ID, and its nodes refuse the old ones | `tests/TestLiveOldNodesAreFencedOut` |
| A leader of release 0.2.0 | Findings begin at cluster version 3 | `TestFindingsNeedClusterVersion3` |
| Principals, rules and other system keys | They never have findings | `lookup/TestAcceptedFindingsEqualTheLeadersLookups` |

In 600 random seeds the leaders accepted 66,696 findings, and rejected 2,719 as outdated and 305 as unmatched. The checker compares every condition and link. Twelve mutations of the group `findings` are killed.

**What remains.** A follower whose rows are wrong although every hash over them is right can decide its own requests wrongly, until a scrub or a comparison finds it. That takes someone who recomputes the hash tree and the `MANIFEST`,
a fault in memory before a table is hashed, or a bug. The same node could do so before, for all requests, whenever it led. Only a second read prevents it. A keyed hash in the `MANIFEST` was considered,
and not built: whoever can rewrite a node's data can usually read its key, and every restore and upgrade would leave all reads on the leader until a comparison of 200 GB had ended.

**A gap found on the way.** The first version trusted any store whose tables had hash trees. The existing forgery of the tests removes the hash from the `MANIFEST`, and the store then hashes its tables as they are.
Such a follower refused a correct condition. It now waits for the voters' comparison.

## A slow disk

Holding a request until its disk answers would let one slow disk ruin a fifth of the terminals. A fixed timeout could instead send every read to the leader when all disks are slow, which makes things worse.
The timeout is therefore two round trips to the leader, which grow when the leader's disk is the slow one. After a timeout, requests pass at once and one probe at a time tests the disk, so few reads are done twice.
The bounds of 4 and 100 ms were chosen and not tuned. The simulator shows one delayed request per stall; a slow disk was not timed on real processes.

## Measurements

`ledgerkv bench --local --profile full-size --real-disk leader --keys 6000000 --duration 20s --settle-timeout 25s --drain-timeout 3s`, alternately, on a 32-core virtual machine whose host was oversubscribed.
Both builds still had the polling reads of release 0.2.0. Every run passed its checks, but **only the fifth is valid as a timing**: the latencies follow the time that the processors waited for the host, and show no gain or loss.

| Build | Wait for the host, s | Committed/s | p50 / p99, ms | Busiest disk, reads/s | CPU µs: leader / all | Leader's hit rate |
|---|---|---|---|---|---|---|
| Before | 879 | 20,926 | 3,244 / 9,110 | 31,244 | 221 / 607 | 30% |
| After | 366 | 29,740 | 58 / 434 | 11,553 | 118 / 492 | 21% |
| Before | 55 | 29,679 | 12.0 / 160 | 44,271 | 202 / 524 | 29% |
| After | 165 | 29,788 | 15.6 / 68 | 11,578 | 126 / 537 | 21% |
| Before | 7 | 29,725 | 6.5 / 23 | 42,255 | 194 / 525 | 31% |
| After | 39 | 29,676 | 13.9 / 50 | 11,561 | 136 / 541 | 18% |

**Wrong guess:** that the total of the reads would stay the same. It rose from 1.45 to 1.7 per handoff. I infer that a node with a fifth of the lookups keeps fewer of their blocks in its page cache, against the same stream of writes.
Five nodes on one disk therefore gain nothing, and read more.

## Bulk work

The archive's uploader was the voter with the lowest ID, even as the leader. It is now node 2 in both builds above, which took 14 to 20 µs more per handoff than the other followers in the two earlier runs that kept up.
The leader now swaps turns with its neighbour at either end of the order, which also spares it the deletion index. The archive's scrub stays with the highest ID, since a second member would start a pass of its own. That change was not timed alone; a model reviewer had measured 204 against 181 to 189 µs.
A displaced uploader must give up its role explicitly. It would otherwise never notice its successor, since under load both upload the same chunks.

## Not built

Bulk requests still read on the leader, whose pacing covers their reads. Streams at full size are therefore limited by one disk.
