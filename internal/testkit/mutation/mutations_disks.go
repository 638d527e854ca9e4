package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations restore a wrong response to a slow, full or failing disk.
func init() {
	const chunks, node, processes = "./internal/storage/chunkstore", "./internal/server/node", "./tests"
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "disks/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("failed-read-moves-chunk", chunks, "TestOpenChangesNothingBecauseOfAFailedRead", "reads fail from number",
			replaceText("storage/chunkstore/errors.go", "isDamage(err) && !errors.Is(err, syscall.EIO)", "isDamage(err)")),
		newMutation("salvage-reports-entries-after-an-uncommitted-gap", "./internal/storage/wal", "TestLastRunFollowsACommittedPosition", "Not equal",
			replaceText("storage/wal/salvaged_run.go", "position.Index <= s.CommitIndex", "position.Index > 0")),
		newMutation("torn-record-needs-space", chunks, "TestOpenCutsATornRecordOnAFullDisk", "no space left",
			replaceText("storage/chunkstore/recovery.go", "sizeBytes, isTorn)", "sizeBytes, false)")),
		newMutation("unreadable-table-is-no-damage", "./internal/storage/engine", "TestOnlyAFailedReadIsDamage", "store is damaged",
			replaceText("storage/engine/errors.go", " || class == iofault.Unreadable", "")),
		newMutation("silent-source-counts-as-refusing", node, "TestWaitForASourceCountsTheDurationOfItsAttempts", "Max difference",
			replaceText("server/node/repair.go", "nextFailureAt.Sub(firstFailureAt))", "time.Duration(failureCount)*sourceRetryDelay+0*nextFailureAt.Sub(firstFailureAt))")),
		newMutation("replica-opens-without-reserve", processes, "TestReplicaStaysClosedWithoutThePruningReserve", "reserve disk space for pruning",
			replaceText("server/node/supervisor.go", "err = s.archive.allocateReserve()", "_ = s.archive.allocateReserve()")),
		newMutation("missing-file-ends-process", processes, "TestFilesThatARunningNodeLosesAreRepaired", "exit status 1",
			replaceText("server/node/repair_unreadable.go", "err == nil && s.hasOpenedReplica.Load()", "err == nil && false")),
		newMutation("corrected-damage-is-not-counted", processes, "TestDamageThatAStartCorrectsIsCounted", "is not positive",
			replaceText("replication/replica/storage.go", "if o.OnDamage != nil {", "if false {")),
		newMutation("ingest-link-is-reused", "./internal/storage/engine", "TestIngestReplacesALinkThatWasNotRemoved", "exists",
			replaceText("storage/engine/pebble.go", "e.options.FS.RemoveAll(linkPaths[index])", "error(nil)")),
		newMutation("chunk-is-verified-in-advance", "./internal/replication/catchup", "TestChunkIsSentDuringItsVerificationButNeverWholeIfDamaged", "the stream starts before",
			replaceText("replication/catchup/source.go", "return openChunkStream(ctx, s.chunks, first)", "if err := s.chunks.VerifyChunk(first, nil); err != nil { return nil, err }; return openChunkStream(ctx, s.chunks, first)")),
		newMutation("deferred-read-repeats-silent-peer", "./internal/replication/catchup", "TestDeferredReadsStayWithThePeerThatAnswered", "Not equal",
			replaceText("replication/catchup/deferred.go", "c.firstIndex.CompareAndSwap(index, index+1)", "")),
		newMutation("arrived-chunk-is-damage", "./internal/replication/catchup", "TestDeferredReadUsesTheChunkThatArrivesMeanwhile", "no pruned chunk",
			replaceText("storage/chunkstore/archive.go", "if version >= firstLocal {", "if false {")),
		newMutation("statement-is-not-saved", "./internal/storage/archive", "TestResumedUploadNeedsNoSecondSignature", "no longer have that state",
			replaceText("storage/archive/snapshot_statement.go", "saved != \"\"", "false")),
		newMutation("success-keeps-index-failures", "./internal/storage/deletionindex", "TestOnlyASuccessOfTheSameTaskEndsASeriesOfFailures", "should have 0",
			replaceText("storage/deletionindex/failures.go", " || err == nil && series.belongsTo(attempted)", "")),
		newMutation("unreadable-run-is-kept", "./internal/storage/deletionindex", "TestUnreadableRunIsVerifiedAndReported", "Not equal",
			replaceText("storage/deletionindex/run_reader.go", "!x.options.IsShared && iofault", "false && iofault")),
		newMutation("credential-process-has-no-timeout", "./internal/storage/objectstore", "TestCredentialProcessEndsAtItsTimeout", "did not end within",
			replaceText("storage/objectstore/s3_credential_process.go", "exec.CommandContext(ctx, words[0], words[1:]...)", "exec.Command(words[0], words[1:]...)")),
		newMutation("altered-record-is-divergence", processes, "TestRecordThatIsAlteredOnAStoppedNodeIsTakenFromItsLog", "marked as diverged",
			replaceText("storage/chunkstore/replay.go", "storedID == id {", "storedID == id && false {")),
		newMutation("recover-ignores-logged-record", processes, "TestRecordThatIsAlteredOnAStoppedNodeIsTakenFromItsLog", "name another survivor",
			replaceText("admin/backup/recover.go", "prefersLogs = index == len(r.candidates)", "prefersLogs = false")),
		newMutation("altered-frames-condemn-receiver", "./internal/replication/catchup", "TestAlteredFramesOfOnePeerAreCopiedAgainFromAnother", "replica differs",
			replaceText("replication/catchup/altered_frames.go", "first == 0 || version < first", "true")),
		newMutation("retired-table-condemns-store", "./internal/storage/store", "TestDamageInARetiredTableOnlyRestartsThePass", "store is damaged",
			replaceText("storage/store/verify_digest.go", "s.isRetiredTableDamage(err) {", "false {")),
		newMutation("read-outlasts-timeout", processes, "TestRequestsEndAtTheirTimeoutWhileAChunkStalls", "Client.Timeout",
			replaceText("base/blocking/gate.go", "if g.abandonCall(call) {", "if <-call.done; false {")),
		newMutation("ready-with-stalled-read", node, "TestStalledStoreReadEndsItsRequestAndTheReadiness", "does not contain",
			replaceText("server/node/read_deadlines.go", "> readStallTimeout {", "> time.Hour {")),
		newMutation("hung-flush-has-no-alarm", node, "TestFlushThatHangsRaisesAnAlarm", "should have 1",
			replaceText("base/stage/runner.go", "stage == Flush || stage == Maintenance", "stage == Maintenance")),
		newMutation("status-waits-for-chunk-write", chunks, "TestPositionsAreKnownDuringAStalledWrite", "a position waits",
			replaceText("storage/chunkstore/prune.go", "return ledger.Version(s.firstLocalVersion.Load())", "s.mutex.Lock(); defer s.mutex.Unlock(); return s.start.GetFirstVersion()")),
		newMutation("remote-waiters-repeat-the-timeout", node, "TestOnlyTheWaitersOfAHungRemoteReadFailWithIt", "node is unavailable",
			replaceText("server/node/read_deadlines.go", "g.remoteStallCount.Load() != stallCount", "false")),
		newMutation("unordered-input-is-a-failed-write", "./internal/storage/engine", "TestUnorderedInputOfACompactionIsDamage", "store is damaged",
			replaceText("storage/engine/step.go", "err = MarkDamage(err) // The order", "_ = err // The order")),
		newMutation("accepted-loss-raises-an-alarm", "./internal/storage/archive", "TestDetachedChunkOfAnAcceptedLossIsKeptWithoutAnAlarm", "Should be empty",
			replaceText("storage/archive/pruner.go", "name.FirstVersion < p.getFirstRequiredVersion() {", "false {")),
	)
}
