# 360. A second test of release 0.3.0

A model tester who had written none of it read the product's changes from c0ba7793 to 3389148f, tested them with real processes, and was the second reader of the changed tests.
It found no loss, no repeated request, no wrong answer and no difference between replicas. It found [one slowdown](../bugs/long_path_recovers_slowly.md). The host had a load average near 100, and most runs used builds from within that range.

## Runs

The first two rows have scripts in `experiments/finalizefaults`. Clusters had three nodes unless a row says otherwise.

| Subject | What ran | Result |
|---|---|---|
| The finalize step | 30 rounds from 0.2.0, of which 27 had 640,000 outbox rows. Python outboxes of 0.2.0 sent throughout, one node went back once, and two principals repeated old entries. During the sort or after the record, nodes were killed, paused or wiped, or backups ran. Disk images were sent afterwards | Every entry executed once, no refused one executed, and all common deltas were equal. Six restores gave the same |
| Fingerprint files | 20 rounds, with the files truncated, altered, renamed, outdated or from another node, and with rebuilds and returns to 0.2.0. The affected node then led | 3,748 stale conditions were refused, no current one was, and 82 files were discarded |
| Leases and the parallel hash | Ten rebuilds of 1.5 million keys. In eight, a voter or the receiver was killed once a hash had a cursor. One voter ran 0.2.0, and one went back to it during its hash | No copy stayed unconfirmed, no node logged an error, and every lease ended |
| The final fence | 24 planned switches under writes, beside `cancel` and a second `promote` from a copy of the directory. Commands were killed at random times, and nodes were killed or paused | Each could be completed and kept every acknowledged write. One had two decisions |
| The standby guide | Its commands, unchanged | As described |
| `audit compare` | Five nodes. A voter was removed seconds, or 65 s, after it stopped. An attestation of a remaining voter was deleted, and one of the removed voter was damaged | Only the first was excused, and the output named it |
| Simultaneous removals | Six times, all of two or three voters removed themselves | One remained and served, within 0.4 s |
| Forwarding | A follower was cut off for 2 s, and for 1.2 to 3 s in the simulation | As before the backoff, at round trips up to 80 ms |

Four rounds left 1 to 12 MiB of free space. The affected nodes then reported a full disk and stopped, in two rounds a majority, and the upgrade completed by itself once there was space.
The first two such rounds filled nothing: the runs took less than the 20 to 70 MiB that they left. The first three rounds mostly missed the sort, which took a fraction of a second.

**Not run:** a store large enough for readiness to wait for its filters, leases on a disk that fills, and a standby during the finalize step, which needs cluster version 3.
The history change was only read. Two runs of `bench` at a round trip of 600 ms, one with each build, ended because a terminal's first request got `request_timeout`. That was not examined.

## Changed tests

| Change | Verdict |
|---|---|
| `TestFenceStopsTheClusterUntilCanceled` saw the standby follow only after its restart | **Weaker. Restored** |
| The rekeying test of `requesttable` lost its outdated rows | The store's test has them, and fails if the oldest row wins. That is now a mutation |
| No test of the sort failed without its discard in `ApplyDeltas` | **A test and a mutation were added** |
| `TestReadCountFollowsTheResult` expects one read less | Stricter |
| `failed_read_of_run_record_hides_missing_chunk` waits for its snapshot | Only the setup changed, and the verdict is the same |
| `TestStandbyServesReadsAndKeepsIdenticalChunks` makes one raw attempt | Stricter for the node: it checks the code, the outcome and the value. It no longer checks the outcome that the command prints, which depended on a race |
| The standby tests give the new flags, the release tests have more kinds, and the history, filter and partition tests have new signatures | The same assertions |
| Six mutations follow changed code | The same defects |
| The promise check repeats a finalize step, and ignores the index of a session | It repeats only the documented refusal, and the session's hash still identifies the client |
| It exempts an ordered request that follows a higher number | Only for a record with an index, which is the listed known issue. It counts them |
| It repeats no request with a prefix condition that is over 300,000 versions old | Such requests are new in the check. Older ones are untested by it; `retry_with_prefix_condition_panics_after_restore` has 100,000 later rows, and fails on c0ba7793 |
