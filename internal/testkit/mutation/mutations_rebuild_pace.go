package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const scrub, pacing = "./internal/server/scrub", "./internal/base/pacing"
	register := func(name string, edit overlay.Replacement, packagePath, test, expectedFailure string) {
		registerMutations(mutation{name: "rebuild-pace/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	register("load-starves-the-scrub", replaceText("server/scrub/rate.go", "p.isBusy && !isOverdue", "p.isBusy"),
		scrub, "TestStorePassEndsWithinADayAndNoLoadStarvesIt", "the pause of")
	register("paused-scrub-keeps-its-tables", replaceText("server/scrub/scrubber.go", "s.cancellationCount.Add(1)", ""),
		scrub, "TestPausedPassReleasesItsTablesWhenCanceled", "Max difference")
	register("rebuild-has-no-deadline", replaceText("base/pacing/limiters.go", "deadlineRate > minRate", "deadlineRate < 0"),
		pacing, "TestRebuildMeetsItsDeadlineWhileCommitsAreLate", "simulated seconds")
	register("confirmed-copy-excuses-other-rows", replaceText("server/scrub/progress.go", "= unconfirmedTime, time.Time{}", "= unconfirmedTime, p.comparedAtBeforeCopy"),
		scrub, "TestConfirmedCopyLeavesOtherReasonsForAComparison", "due after another reason")
	const catchup, slowSource = "./internal/replication/catchup", "TestCopyLeavesASlowSourceOnlyForAFasterOne"
	register("slow-source-is-kept", replaceText("replication/catchup/resume.go", "defer s.watchSourceRate(ctx)()", ""),
		catchup, slowSource, "slow source: the second peer has sent more")
	register("slow-receiver-changes-its-source", replaceText("replication/catchup/slow_source.go", "waitCount >= minWaitShare*sampleCount", "waitCount >= 0"),
		catchup, slowSource, "slow receiver: the second peer has sent more")
	register("interrupted-file-is-no-progress", replaceText("replication/catchup/resume.go", "Load() > interruptionCount", "Load() < interruptionCount"),
		catchup, "TestCopyKeepsItsProgressAcrossBrokenConnections", "no peer can supply")
	register("broken-chunk-starts-again", replaceText("replication/catchup/resuming_chunk.go", "s.offset == 0 ||", "s.offset >= 0 ||"),
		catchup, "TestDeferredChunkResumesAfterABrokenConnection", "one attempt without progress")
	register("retry-delay-is-no-wait", replaceText("replication/catchup/resume.go", "defer s.meter.startWait()()", ""),
		catchup, "TestCopyLeavesASlowSourceWithConnectionResets", "the fast peer has sent more")
	register("former-source-is-forgotten", replaceText("replication/catchup/slow_source.go", "s.recordFormerSource(s.getSourceID(), sourceRate)", ""),
		catchup, "TestNoBurstMakesACopyAlternateBetweenEqualLinks", "a return to an equal source")
	register("recovered-source-never-returns", replaceText("replication/catchup/slow_source.go", "former.departureCount > 1", "former.departureCount > 0"),
		catchup, "TestCopyReturnsToASourceThatHasRecovered", "a return after the first departure")
	register("peers-share-base-downloads", replaceText("replication/catchup/http_client.go", ".peerID = c.PeerID", ".peerID = 0"),
		catchup, "TestTwoPeersShareNoDownloadOfABase", "Should not be")
	register("records-extend-the-wait", replaceText("replication/catchup/ledger.go", "openStream(false,", "openStream(true,"),
		catchup, "TestRecordsAddNothingToTheWaitForASource", "after a broken stream of frames")
	register("invalid-file-is-progress", replaceText("replication/catchup/staging.go", "s.hasInvalidSource.Store(true)", ""),
		catchup, "TestInvalidFileEndsTheRetriesAcrossBrokenConnections", "attempts with an invalid file")
	register("slow-peer-resumes-a-chunk", replaceText("replication/catchup/deferred.go", "len(peers) == 1 ||", "len(peers) >= 1 ||"),
		catchup, "TestDeferredChunkResumesOnlyIfNoPeerSendsItWhole", "only for the header")
	register("damaged-download-stays-verified", replaceText("replication/catchup/run.go", "s.verifiedPaths.Clear()", ""),
		catchup, "TestDownloadThatIsDamagedAfterItsVerificationIsCopiedAgain", "unexpected error")
	register("scrub-ignores-the-configured-rate", replaceText("server/scrub/rate.go", "max(s.Config.ScrubBytesPerSecond, int64(bytesPerSecond))", "int64(bytesPerSecond)"),
		scrub, "TestScrubKeepsTheConfiguredRateUnlessItNeedsMore", "Relative error is too high")
	register("deferred-reads-keep-a-slow-peer", replaceText("replication/catchup/deferred.go", "return !isKnown ||", "return isKnown &&"),
		catchup, "TestDeferredReadsLeaveASlowPeerOnceAndKeepAnEqualOne", "reads from the first peer")
	register("prefetched-delta-needs-no-majority", replaceText("replication/cosign/confirm.go", "error { return ErrNoMajority }", "error { return nil }"),
		"./internal/replication/cosign", "TestReturningVotersJudgeTheHashesOfEveryCopiedFile", "in chain but got nil")
	register("pending-base-is-not-compared", replaceText("replication/cosign/pending_files.go", "append(deltas, bases...)", "deltas"),
		"./internal/replication/cosign", "TestReturningVotersJudgeTheHashesOfEveryCopiedFile", "in chain but got nil")
}
