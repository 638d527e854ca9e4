package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let the leader use a finding that its own lookup would contradict, or let a slow entry node hold its requests.
func init() {
	const (
		superseded = "TestH33FindingThatALaterWriteSupersedes"
		validator  = "replication/lookup/validator.go"
		recent     = "storage/store/recent.go"
		gate       = "replication/replica/lookups.go"
	)
	newModelMutation := func(name, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/replication/lookup", test: "TestAcceptedFindingsEqualTheLeadersLookups", expectedFailure: expectedFailure}
	}
	newHashMutation := func(name string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/replication/sequencer", test: "TestDeferredHashesMatchSerialExecution", expectedFailure: "Not equal"}
	}
	registerMutations(
		newSimulationMutation("system-version/not-advanced", "TestNewLeaderRefusesARequestOfAChangedPrincipal/applied", "submitted",
			replaceText("storage/store/system.go", "s.systemVersion.Store(uint64(write.Entry.ID.Version))", "")),
		newSimulationMutation("system-version/lost-at-open", "TestNewLeaderRefusesARequestOfAChangedPrincipal/flushed", "submitted",
			replaceText("storage/store/store.go", "s.systemVersion.Store(uint64(s.durable.LastID.Version))", "s.systemVersion.Store(1)")),
		newHashMutation("deferred-hash/missing-from-snapshot-record", replaceText("replication/sequencer/batch.go", "state.completeDigest()", "state.partialDigest")),
		newHashMutation("deferred-hash/missing-from-link", replaceText("replication/sequencer/evaluate.go", "previous.getHash()", "previous.hash")),
		newSimulationMutation("findings/condition-not-validated", superseded+"/condition_held/memtable", "P1: condition 0 of",
			replaceText(validator, "found && isCurrent(request.Conditions[index].Key)", "found")),
		newSimulationMutation("findings/link-not-validated", superseded+"/link/memtable", "P3: write of key",
			replaceText(validator, " && isCurrent(write.Key)", "")),
		newSimulationMutation("findings/frozen-memtable-skipped", superseded+"/link/frozen_memtable", "P3: write of key",
			replaceText("storage/memtable/stack.go", "table.baseVersion <= version {", "true {")),
		newSimulationMutation("findings/older-than-the-memtables", superseded+"/link/table", "P3: write of key",
			replaceText(recent, "return false, false", "return true, true")),
		newModelMutation("findings/start-version-after-the-reads", "Not equal",
			replaceText("replication/lookup/group.go", "startVersion: g.startVersion,", "startVersion: end.LastVersion,")),
		newModelMutation("findings/system-key-delegated", "a system key",
			replaceText("replication/lookup/group.go", "return !transaction.IsSystemKey(key)", "return true")),
		newSimulationMutation("findings/digest-not-compared", "TestH34DivergedEntryNode", "P1: condition 0 of",
			replaceText("replication/lookup/history.go", "copy(content[24:], s.Digest[:])", "")),
		newSimulationMutation("findings/failed-read-ignored", "TestH34DamagedTableOfTheEntryNode", "the number of prepared requests",
			replaceText("replication/lookup/group.go", "if !errors.Is(err, errLargeValue) {", "if errors.Is(err, nil) {")),
		newSimulationMutation("findings/untrusted-store", "TestH34UntrustedStoreSuppliesNoFindings", "the number of prepared requests",
			replaceText(gate, " && !r.isStoreUntrusted.Load()", "")),
		mutation{
			name: "findings/unconfirmed-state", edits: []overlay.Replacement{replaceText(gate, "return !isUnconfirmed &&", "return (isUnconfirmed || true) &&")},
			packagePath: "./tests", test: "TestAlteredFollowerDecidesNoCondition", expectedFailure: "the condition on the committed ID",
		},
		mutation{
			name: "bulk-work/leader-keeps-uploading", edits: []overlay.Replacement{replaceText("storage/archiver/uploader_role.go", "leaderID != r.leaderID && ", "false && ")},
			packagePath: "./internal/storage/archiver", test: "TestUploadsLeaveTheLeader", expectedFailure: "uploads under leader",
		},
		newSimulationMutation("findings/sent-to-an-earlier-release", "TestFindingsNeedClusterVersion3", "whether a request has findings",
			replaceText(gate, "r.applied.ClusterVersion < ledger.ClusterVersion3", "false")),
		newSimulationMutation("findings/every-request-waits-for-a-stalled-disk", "TestStalledDiskOfAnEntryNodeDelaysOneRequest", "a later commit",
			replaceText("replication/lookup/preparer.go", "p.isSlow = true", "")),
	)
}
