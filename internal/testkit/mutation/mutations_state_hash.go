package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const store, cosign = "./internal/storage/store", "./internal/replication/cosign"
	register := func(name string, edit overlay.Replacement, packagePath, test, expectedFailure string) {
		registerMutations(mutation{name: "state-hash/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	register("restore-ignores-statement", replaceText("storage/store/restore.go", "if actual != expected {", "if actual.ID != expected.ID {"),
		store, "TestRestoreRefusesEveryAlteredRow", "in chain but got nil")
	register("omits-values", replaceText("storage/statehash/statehash.go", "row.Key), row.Value)", "row.Key), row.Value[:0])"),
		store, "TestRestoreRefusesEveryAlteredRow", "in chain but got nil")
	register("copy-ignores-contradiction", replaceText("replication/cosign/confirm.go", "len(counted.listOtherStatements(statement)) > 0", "false"),
		cosign, "TestCopiedFilesNeedAMajorityOrNoContradiction", "in chain but got nil")
	register("copy-accepted-beside-confirmed-voter", replaceText("replication/cosign/confirm.go", "errUnconfirmedCopy", "errNoHash"),
		cosign, "TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness", "Not equal")
	register("stalled-job-stays-pending", replaceText("replication/cosign/service.go", "stallDuration >= stallTimeout &&", "false && stallDuration >= stallTimeout &&"),
		cosign, "TestStalledJobCountsAsAbsentUntilItResumes", "deadline exceeded")
	register("hash-is-lost-at-a-restart", replaceText("replication/cosign/service.go", "Store.OpenResumableState(", "Store.OpenRetainedState("),
		cosign, "TestHashForARebuildSurvivesARestartAfterItsFlushPointHasExpired", "not retained")
	register("restarting-voter-is-awaited-once", replaceText("replication/cosign/confirm.go", "time.Since(pendingAt) < absenceTimeout", "time.Since(pendingAt) < 0"),
		cosign, "TestConfirmationAwaitsEachRestartOfAHashingVoter", "a witness is missing")
	const catchup, loadedRebuild = "./internal/replication/catchup", "TestVotersConfirmEveryFileOfARebuildThatOutlastsTheirRetention"
	register("only-the-source-has-a-lease", replaceText("replication/catchup/run.go", "s.holdPeerLeases(ctx)", ""),
		catchup, loadedRebuild, "files that no majority confirmed")
	register("resumed-copy-releases-leases", replaceText("replication/catchup/resume.go", "r.Confirmer == nil", "true"),
		catchup, loadedRebuild, "files that no majority confirmed")
	register("lease-renewed-less-often-than-restarts", replaceText("replication/catchup/peer_leases.go", "= time.Second", "= 15 * time.Second"),
		catchup, loadedRebuild, "FAIL: "+loadedRebuild+"/source_restarts")
	register("leased-base-is-not-hashed", replaceText("storage/store/state_files.go", "PinIncludingBase(index)", "Pin()"),
		catchup, loadedRebuild, "files that no majority confirmed")
	register("later-flush-is-not-awaited", replaceText("replication/cosign/service.go", "durableIndex < request.Index {", "durableIndex < 0 {"),
		cosign, "TestConfirmationAwaitsVotersThatFlushAfterTheSource", "a witness is missing")
	register("only-the-first-outage-is-awaited", replaceText("replication/cosign/confirm.go", "c.absenceDeadline.Store(nil)", ""),
		cosign, "TestConfirmationOfDeltasAwaitsEachRestartOfAVoter", "a witness is missing")
	register("cursor-follows-a-failed-part", replaceText("storage/statehash/hasher.go", "hasFailed || err != nil", "err != nil"),
		"./internal/storage/statehash", "TestNoPartCountsAsAddedAfterAFailedOne", "Not equal")
	register("resumed-pass-repeats-parts", replaceText("storage/store/parallel_pass.go", "reachedKey = keyspaceLive.encodeKey(last.Key)", "reachedKey = nil"),
		store, "TestParallelPassResumesFromEachCursor", "the resumed pass")
	register("throttled-job-counts-as-stalled", replaceText("replication/cosign/service.go", " || j.isThrottled.Load()", ""),
		cosign, "TestStalledJobCountsAsAbsentUntilItResumes", "a voter that its Throttle delays counts")
	register("slow-job-counts-as-stalled", replaceText("replication/cosign/service.go", "j.reader.PollProgress() || ", ""),
		cosign, "TestJobThatReadsRowsIsNotStalled", "Should be zero")
	register("silent-voter-awaited-for-each-file", replaceText("replication/cosign/confirm.go", "p.silentVoters.wrapAskFunc(ctx, p.AskPeer)", "p.AskPeer"),
		cosign, "TestSilentVoterIsNotAwaitedForEachFile", "deadline exceeded")
	register("silent-voter-never-counts-again", replaceText("replication/cosign/silent_voters.go", "delete(s.probes, key)", "s.probes[key] = nil"),
		cosign, "TestSilentVoterCountsOnceItAnswers", "a witness is missing")
	register("voter-out-of-service-is-awaited", replaceText("replication/cosign/confirm.go", "!isOutOfService(id)", "!isOutOfService(id*0)"),
		cosign, "TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness", "voter 5 out of service")
	register("minority-outvotes", replaceText("replication/cosign/collect.go", " && counted.hasMajority(other)", ""),
		cosign, "TestMinorityOutvotesNobody", "has another state hash")
}
