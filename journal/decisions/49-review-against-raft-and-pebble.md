# Review against the sources of Raft and Pebble

[The previous review](40-review-of-the-core.md) judged both libraries from memory. This one read go.etcd.io/raft/v3 v3.7.0
and Pebble v2.1.7, the newest releases that the module proxy lists, beside packages `consensus`, `wal` and `store`, the
replica's apply and read paths, and the sync and recovery code of `chunkstore` and `catchup`.

It found no wrong answer and nothing to change in the use of Raft. The four defects are in the handling of disk faults.

## Fixed

Each test failed before its fix. The failures are injected; no real disk failed.

| Contract | Defect | Fix | Test |
|---|---|---|---|
| After a failed writeback, Linux may keep the pages readable and clean. The WAL allowed for that (`syncPrefix`) | The ledger did not. The next Open accepted the records and its fsync skipped them: 373 of 104,917 bytes were on disk in the test. A flush would then trim the WAL. After ENOSPC the node reopens by itself, and a single node has no other copy | Write the unsynced bytes again at the failure, so that the next sync writes them or fails | `chunkstore/TestRecordsThatOpenKeepsAfterAFailedSyncAreOnDisk` |
| The same | A download whose sync failed was verified from the page cache and linked into the store | Remove it | `catchup/TestDownloadIsNotResumedAfterAFailedSync` |
| `version_set.go`, `UpdateVersionLocked`: a MANIFEST error is fatal, and `Fatalf` must not return | Ours returns. `guardedFS` refused new files, but a move compaction creates none, so its retry was appended a second time. Open then failed with "No current or added files but have deleted files", and the store needed a rebuild | Refuse MANIFEST writes after a failure | `store/TestCompactionIsNotRepeatedInTheManifestAfterAFailedSync` |
| `version_set.go`, `load`: an invalid record ends the MANIFEST without an error (Pebble issue 4560, open) | A base with a corrupt last record opened at the previous flush point, with a valid digest, and passed the scrub | Compare the base's log index with its name, as catch-up already did | `store/TestScrubFindsEveryCorruptManifestRecordOfABase` |

Rejected for the ledger: rewriting the open chunk at every Open, which adds up to a chunk of writes to each restart.
The chosen fix does not cover a kill between the failed sync and the rewrite, or a rewrite that fails too. The scrub
then finds the damage once the chunk is sealed and its pages are evicted.

After the fixes, a temporary test ran 1,200 stores with background compactions. It failed one write, all later writes, one
MANIFEST sync, or one operation of any kind, at a random point; 1,145 runs reached their fault. Every store reopened with
the model's state and digest. None hung, panicked or reported damage. 14 gave the misleading error under "Left".

## Raft: sound by reading

| Contract | Source | Why it holds |
|---|---|---|
| Appends are processed in order; responses follow durability | `Config.AsyncStorageWrites`, `rawnode.go` `newStorageAppendMsg` | One queue. A response without an update waits behind pending writes |
| Term, vote and entries are synced; the commit index need not be | `rawnode.go` `MustSync` | `addStorageAppend` applies the same rule |
| `MsgVote` is released before its term is durable | `raft.go` `send`, `campaign` | `processReady` holds it until the sync |
| A storage response of an earlier term is ignored | `raft.go` `Step` | The new term's write brings another |
| A restarted node is at most one configuration behind its log | `raft.go` `hup`, `log.go` `maybeAppend` | Every write of entries includes the commit index, and a handover is proposed after the previous one is applied |
| `Applied` ≤ commit ≤ last index at start | `raft.go` `newRaft`, `loadState` | `alignLogWithStore` |
| Without validation, the caller serializes configuration changes | `Config.DisableConfChangeValidation`, `applyConfChange` | `ledger.checkSingleChange`: one member per change, and at least one voter |
| Sentinel errors are compared with `==`; any other panics | `log.go` `term`, `slice` | The WAL does not wrap them; `storageFailure` carries the others |
| The caller may append to returned entries, and nobody modifies one | `storage.go` `Storage.Entries`, `raft.go` `appendEntry` | Fresh or capped slices. Raft clones proposals |
| Unapplied entries remain readable | `log.go` `nextCommittedEnts`, `raft.go` `hasUnappliedConfChanges` | Trim waits until every apply is confirmed |
| Each snapshot is reported; none is installed | `raft.go` `maybeSendSnapshot`, `restore` | Reported as failed at once. `checkSnapshotNotice` passes only what `restore` returns false for |
| A heartbeat's commit index is within the follower's log, or Raft panics | `raft.go` `sendHeartbeat`, `log.go` `commitTo` | An old disk gets a new incarnation. `confchange.initProgress` then resets `Match` |
| `Campaign` resets the tally, unless `hup` declines | `raft.go` `hup`, `becomePreCandidate` | A candidate's commit index cannot move, so `hup` accepts the call of `discountPromises` |
| A follower that is never ticked ignores candidates | `raft.go` `Step` (`inLease`) | `ForgetLeader` ends that, and is allowed with `ReadOnlySafe` |
| Reused read contexts gave stale reads (etcd issue 20418) | `read_only.go` | This version acknowledges positions, not contexts. Ours are random per round in any case |
| A sole voter answers reads before it commits in its term; `reset` keeps postponed reads | `raft.go` `stepLeader`, `reset` | Neither a local nor a remote request reaches Raft before that commit |
| Dropping superseded heartbeats loses no confirmation | `read_only.go` `recvAck`, `heartbeatCtx` | Acknowledgements are cumulative |
| Proposals are dropped during a transfer, and forwarded by default | `raft.go` `stepLeader`, `stepFollower` | The error causes a rollback. Forwarding is off and `MsgProp` is filtered |
| A transfer to the leader itself aborts a transfer | `raft.go` `stepLeader` | `advanceTransfer` uses that |
| The forged append of an announcement commits only a matching position | `raft.go` `handleAppendEntries` | It keeps term and vote, and its answer is never sent |
| One entry may exceed `MaxSizePerMsg` | `log.go` `slice` | A batch ends after 1 MiB; the data stream carries 32 MiB |

## Pebble: sound by reading

| Contract | Source | Why it holds |
|---|---|---|
| Without a WAL, memtable writes are not durable | `ingest.go` `ingest` | The store only ingests, which syncs the directory and the MANIFEST |
| Ingest removes its input; `Create` unlinks an existing file | `ingest.go` `ingest`, `vfs/vfs.go` `Create` | It gets a second link, and no linked file is overwritten |
| L0 is listed by sequence number, at the current version | `db.go` `SSTables`, `table_metadata.go` `cmpSeqNum` | `tableView` reverses it |
| Virtual tables and blob files need options that are off | `options.go` `IngestSplit`, `ValueSeparationPolicy` | The one excise covers no key |
| Lower levels inherit the filter policy and block size | `options.go` `EnsureL1PlusDefaults` | The bottom level sets only its compression |
| A checkpoint copies the current MANIFEST up to the writer's size | `checkpoint.go` `Checkpoint` | The excise at Open creates that writer |
| `SyncTo` may count as a full sync, and `bufferedFile` does not flush for it | `vfs/syncing_file.go`, `vfs_writable.go` `Finish` | `Finish` always calls `Sync` |
| Close fails with open iterators or snapshots, and later calls panic | `db.go` `Close` | `databaseMutex`, `scrubMutex` and the catalog's mutex. Values are copied before an iterator moves |
| The scheduler grants nothing after `Unregister` | `compaction_scheduler.go` | A late retry timer is refused |
| A corrupt last record of the store's own MANIFEST is ignored | `version_set.go` `load` | Open ingests the one missing delta, and reports damage for more |
| The format version is ratcheted at Open | `format_major_version.go` | It is a named constant, not `FormatNewest`, and not experimental |

## Left

| Finding | Why it stays |
|---|---|
| `raftStorage.Entries` returns no entry while the backlog is read; `Storage.Entries` promises at least one | In this version only `maybeSendAppend` reads applied entries, and it accepts none. Check that at each upgrade |
| Ingest only logs a failure to remove its input. The next flush fails with "file already exists" | The process exits, and the restart removes the link |
| `atomicfs.Marker.Move` panics if the directory's fsync fails | A failed fsync stops the node in any case |
| `Marker.Move` removes the old marker before it syncs the new one | A file system that persists only the removal causes a rebuild, not an empty store |
| `ValidateBlockChecksums` skips value blocks | They hold only overwritten values that a snapshot of the scrub retained |
| A store in an unknown Pebble format counts as damaged | A release that raises `databaseFormat` must raise `dataFormatVersion` too, which is checked first |
| `SyncTo` is a full fdatasync except on ext4 (`vfs/default_linux.go`), so compactions sync every 256 KiB on XFS | It affects speed only. Not measured |
