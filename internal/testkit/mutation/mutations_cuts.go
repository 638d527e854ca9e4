package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations change how the leader decides a request across a cut.
func init() {
	const sequencer, model = "replication/sequencer/", "model/retention/"
	const afterRead, inLayer, prefixIndex = "TestH35KeyThatExpiresAfterItsRead", "TestH35ExpiredPutInTheSpeculativeLayer", "TestH35PrefixIndexAcrossACut"
	for _, defect := range []struct{ name, test, expectedFailure, file, oldText, newText string }{
		{"condition-on-expired-key-holds", afterRead, "P1: condition", sequencer + "retention.go", "result.Holds = condition.IsSatisfiedBy(transaction.Entry{})", "_ = result"},
		{"finding-has-no-version", afterRead, "P1: condition", "replication/lookup/findings.go", "byte(findingConditionHolds)), result.Version)", "byte(findingConditionHolds)), 0)"},
		{"write-replaces-expired-key", afterRead, "P3: write of key", sequencer + "retention.go", "write.Replaces, write.ReplacedHash = false, ledger.Hash{}", "_ = write"},
		{"addition-to-expired-key", afterRead, "addition", sequencer + "retention.go", "addition.sum, addition.failure = write.Add.ComputeSum(transaction.Entry{})", "_ = write"},
		{"refusal-precedes-its-cut", afterRead, "refus", sequencer + "evaluate.go", "max(s.evictedVersion, s.retention.State.GetCutsVersion())", "s.evictedVersion"},
		{"layer-keeps-expired-put", inLayer, "committed record", sequencer + "retention.go", "write != nil && cuts.IsExpired(", "write != nil && false && cuts.IsExpired("},
		{"load-before-cut-is-applied", afterRead, "prefix_absent", "replication/keyrange/index.go", "return len(cuts) > 0 &&", "return false &&"},
		{"prefix-index-keeps-expired-key", prefixIndex, "P1: condition", "replication/keyrange/index.go", "} else if !isExpired(first, cuts) {", "} else if true {"},
		{"bucket-lacks-deferred-hash", "TestCutRemovesALargeValue", "does not follow", sequencer + "large_hash.go", "s.retention.AddHash(deferred.key, deferred.version, deferred.getHash())", ""},
		{"new-leader-has-no-policy", "TestRandomRetention", "expires=false", "replication/replica/sequencing.go", " Retention: r.applied.Expiry.Retention,", ""},
		{"bucket-keeps-replaced-put", "TestRandomRetention", "P3: it has removed_count", model + "editor.go", "replaced.digest.SubtractHash(write.ReplacedHash)", ""},
		{"get-returns-expired-put", "TestRandomRetention", "P2: read at", "storage/store/read.go", "state.Expiry.hideExpiredEntry(key, entry).HasValue()", "entry.HasValue()"},
	} {
		registerMutations(newSimulationMutation("cuts/"+defect.name, defect.test, defect.expectedFailure, replaceText(defect.file, defect.oldText, defect.newText)))
	}
}

// These mutations change the stores and the reads of earlier versions.
func init() {
	const history, store = "server/history/", "storage/store/"
	for _, defect := range []struct{ name, expectedFailure, file, oldText, newText string }{
		{"cut-passes-backlog", "computed digest", "model/retention/state.go", "p.HasBacklog || index", "index"},
		{"put-dropped-before-horizon", "Not equal", store + "expiry.go", " && version <= e.Horizon && ", " && "},
		{"dropped-rows-hashed", "Not equal", store + "state_reader.go", "r.point.Expiry.scanUnexpiredRows(r.view, keyspaceLive, keys, r.recordProgress, func(key, value", "scanRows(r.view, keyspaceLive, keys, func(key, value"},
		{"digest-has-expired-rows", "computed digest", store + "verify.go", "!cuts.IsExpired(key, entry.ID.Version)", "len(cuts) >= 0"},
		{"scan-returns-expired-put", "Not equal", "storage/liverows/merge_iterator.go", "len(m.cuts) > 0 &&", "false &&"},
		{"key-scan-returns-expired-put", "should have", "storage/liverows/scan_keys.go", " && !k.cuts.IsExpired(key, entry.ID.Version)", ""},
		{"earlier-scan-trusts-dropped-range", "Not equal", history + "page_builder.go", "later.DroppedAfter != 0 &&", "false &&"},
		{"earlier-scan-misses-rewritten-key", "Not equal", history + "undo_index.go", "write.Replaces || x.laterCuts", "write.Replaces || false && x.laterCuts"},
		{"redo-keeps-expired-put", "Not equal", history + "redo_state.go", " || r.cuts.IsExpired(write.Key, version)", ""},
		{"earlier-get-misses-dropped-put", "Not equal", history + "cuts.go", "version == 0 && first <= last", "version == 0 && first <= last && false"},
		{"earlier-get-returns-expired-put", "Not equal", history + "cuts.go", "version <= expired {", "version <= expired && false {"},
	} {
		registerMutations(mutation{
			name: "cuts/" + defect.name, edits: []overlay.Replacement{replaceText(defect.file, defect.oldText, defect.newText)},
			packagePath: "./internal/server/history", test: "TestReadsAcrossCutsEqualTheModel", expectedFailure: defect.expectedFailure,
		})
	}
}

// These mutations remove a check of a cut's record.
func init() {
	const replay = "TestReplayFindsAWrongCut"
	for _, defect := range []struct{ name, packagePath, test, file, oldText, newText string }{
		{"replica-trusts-cut", "./internal/model/retention", "TestRecordThatContradictsTheStateIsRefused", "model/retention/editor.go", "!e.State.isDueCut(record)", "false"},
		{"replay-trusts-removed-digest", "./audit", replay, "../audit/cuts.go", "record.digest != record.statedDigest || record.count != record.statedCount", "false"},
		{"replay-accepts-early-cut", "./audit", replay, "../audit/due_removals.go", "; age < policy.GetDuration() {", "; age < 0 {"},
		{"replay-accepts-unindexed-put", "./audit", replay, "../audit/cuts.go", "!put.HasFlag(writesort.FlagExpires)", "false"},
	} {
		registerMutations(mutation{
			name: "cuts/" + defect.name, edits: []overlay.Replacement{replaceText(defect.file, defect.oldText, defect.newText)},
			packagePath: defect.packagePath, test: defect.test, expectedFailure: "An error is expected but got nil",
		})
	}
}

// These mutations change the deletion of the keys that precede a policy.
func init() {
	const directory, dueTest = "server/prefixdelete/", "TestBacklogLosesEachKeyOnceItIsDue"
	for _, defect := range []struct{ name, test, expectedFailure, file, oldText, newText string }{
		{"backlog-deletes-later-put", dueTest, "Not equal", "deletion.go", "Kind: transaction.IDEquals", "Kind: transaction.KeyExists"},
		{"backlog-passes-failed-transaction", dueTest, "Not equal", "backlog.go", "hasFailed || !areCommitted[index]", "false"},
		{"backlog-ends-with-keys", dueTest, "Not equal", "backlog.go", "case policy.HasBacklog && current.firstKeptVersion > policy.Since:", "case policy.HasBacklog:"},
		{"backlog-ignores-longer-policy", "TestLongerPolicyStopsTheDeletesInFlight", "Not equal", "backlog.go", "{unchanged, w.evidence.getCondition()}", "{w.evidence.getCondition()}"},
	} {
		registerMutations(mutation{
			name: "cuts/" + defect.name, edits: []overlay.Replacement{replaceText(directory+defect.file, defect.oldText, defect.newText)},
			packagePath: "./internal/server/prefixdelete", test: defect.test, expectedFailure: defect.expectedFailure,
		})
	}
}

// The ages of a leader would withhold this cut, so only the rule of the replicas shows the defect.
func init() {
	registerMutations(mutation{
		name:        "cuts/key-expires-early",
		edits:       []overlay.Replacement{replaceText("model/retention/state.go", "p.buckets[index].latestTime, p.GetDuration())", "p.buckets[index].firstTime, p.GetDuration())")},
		packagePath: "./internal/model/retention", test: "TestKeysExpireWithinOneBucketOfTheirDuration", expectedFailure: "is not greater than or equal to",
	})
	registerMutations(newSimulationMutation("cuts/key-expires-early-without-ages", "TestRandomRetention", "P1: it removes key",
		replaceText("model/retention/state.go", "p.buckets[index].latestTime, p.GetDuration())", "p.buckets[index].firstTime, p.GetDuration())"),
		replaceText("replication/sequencer/retention.go", " && state.IsCutSafe(recordTime, s.ages, s.now)", "")))
}

// This mutation lets an audit read a put and the cuts at different versions.
func init() {
	registerMutations(mutation{
		name: "cuts/audit-reads-later-cuts", edits: []overlay.Replacement{replaceText("../audit/expired_write.go", "cmp.Or(to, searchedVersion)", "cmp.Or(to, 0*searchedVersion)")},
		packagePath: "./audit", test: "TestFindValueReadsThePutAndTheCutsAtOneVersion", expectedFailure: "a cut after the searched records",
	})
}
