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
	)
}
