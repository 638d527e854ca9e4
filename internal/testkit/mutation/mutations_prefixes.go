package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func newPrefixMutation(name string, edits ...overlay.Replacement) mutation {
	return mutation{name: name, edits: edits, packagePath: "./internal/replication/sequencer", test: "TestPrefixConditionsMatchSerialExecution", expectedFailure: "Not equal"}
}

// These mutations change how the leader decides a condition on a prefix.
func init() {
	const path, loads, window = "replication/sequencer/prefixes.go", "replication/sequencer/prefix_loads.go", "replication/keyrange/window.go"
	newSequencerMutation := func(name, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/replication/sequencer", test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newSimulationMutation("prefix/ignores-speculative-writes", "TestRandomHolds", "P1: condition",
			replaceText(path, "\tp.cache.ApplyWrite(key, version)\n", "\tif version == 0 {\n\t\tp.cache.ApplyWrite(key, version)\n\t}\n")),
		newPrefixMutation("prefix/load-misses-uncommitted-writes",
			replaceText(loads, "slices.Concat(s.unapplied, s.uncommitted)", "s.unapplied")),
		newPrefixMutation("prefix/load-misses-unapplied-writes",
			replaceText(loads, "slices.Concat(s.unapplied, s.uncommitted)", "s.uncommitted")),
		newPrefixMutation("prefix/load-misses-later-writes",
			replaceText(path, "tracked.window.ApplyWrite(key, version)", "_ = tracked")),
		newSequencerMutation("prefix/page-misses-later-writes", "TestLoadInProgressSeesALaterHold/page", "Not equal",
			replaceText(path, "page.window.ApplyWrite(key, version)", "_ = page")),
		newSequencerMutation("prefix/released-window-is-cached", "TestLoadInProgressSeesALaterHold/canceled_prefix", "Not equal",
			replaceText(loads, "tracked.referenceCount == 0 {", "tracked.referenceCount < 0 {")),
		newPrefixMutation("prefix/window-passes-a-dropped-write",
			replaceText(window, "w.end = min(end, w.limit)", "w.end = end")),
		newPrefixMutation("prefix/window-keeps-expired-key",
			replaceText(window, "key < w.end && isExpired(", "key < w.end && false && isExpired(")),
		newSequencerMutation("prefix/progress-is-only-cached", "TestEachPrefixOfAWaitingRequestIsLoadedOnce", "seed=",
			replaceText(path, "presence = tracked.window.FindPresence(cuts)", "tracked.window = nil")),
		newSequencerMutation("prefix/checks-cost-nothing", "TestRuleChecksCountTowardTheCostOfARound", "not less than",
			replaceText("replication/sequencer/prefix_waits.go", "request.cost += transaction.PrefixCheckCost *", "request.cost += 0 *")),
		mutation{name: "prefix/read-ahead-evicts-freely", packagePath: "./internal/replication/keyrange", test: "TestReadAheadIsProportionalToMisses", expectedFailure: "not less than",
			edits: []overlay.Replacement{replaceText("replication/keyrange/cache.go", "planned == nil || planned.missCount < planned.requiredMissCount ||", "planned == nil ||"),
				replaceText("replication/keyrange/cache.go", "} else if planned.missCount < planned.requiredMissCount {", "} else if false {")}},
		mutation{name: "refusal/shows-a-later-write", packagePath: "./internal/storage/store", test: "TestUnchangedItemsAreThoseOfTheEarlierVersion", expectedFailure: "Not equal",
			edits: []overlay.Replacement{replaceText("storage/liverows/scan_unchanged.go", "|| isChanged ||", "|| isChanged && false ||")}},
		mutation{name: "refusal/misses-a-flushed-write", packagePath: "./internal/storage/store", test: "TestUnchangedItemsAreThoseOfTheEarlierVersion", expectedFailure: "Not equal",
			edits: []overlay.Replacement{replaceText("storage/liverows/scan_unchanged.go", "GetBaseVersion() > version {", "GetBaseVersion() > version+1000000 {")}},
	)
}

// These mutations change how the leader enforces the rules and the right create.
func init() {
	const path = "replication/sequencer/rules.go"
	registerMutations(
		newSimulationMutation("rules/ignores-deletes", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/prefixes.go", "request.Writes[index].Key); matches {", "request.Writes[index].Key); matches && !request.Writes[index].Delete {")),
		newSimulationMutation("rules/new-leader-has-none", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/sequencer.go", "setRules(base.Rules)", "setRules(nil)")),
		newSimulationMutation("rules/reopened-store-has-none", "TestRandomHolds", "P1: condition",
			replaceText("storage/store/system.go", "if len(rules.Items) > 0 {", "if len(rules.Items) > 1 {")),
		newSimulationMutation("rules/ignores-a-speculative-change", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/evaluate.go", "s.rules.setRules(write.Value)", "_ = s.rules")),
		newSimulationMutation("rules/takes-an-unknown-prefix-for-absent", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/prefix_waits.go", "isMissing := len(p.missing) > 0", "isMissing := len(p.missing) > 0 && attempt.requests[0].HasPrefixCondition()")),
		newSimulationMutation("rules/create-ignores-speculative-writes", "TestRandomHolds", "P1: condition",
			replaceText(path, "exists = latest.value.entry.HasValue()", "exists = exists && latest.value.entry.HasValue()")),
	)
}

// These mutations change what a refusal shows.
func init() {
	const path = "server/service/refusals.go"
	newServiceMutation := func(name string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/server/service", test: "TestRefusalShowsOnlyWhatTheCallerMayRead", expectedFailure: "secret"}
	}
	registerMutations(
		newSimulationMutation("refusal/version-precedes-a-speculative-write", "TestRandomHolds", "P2: ",
			replaceText("replication/sequencer/evaluate.go", "version = max(version, write.value.entry.ID.Version)", "_ = write")),
		newSimulationMutation("refusal/version-precedes-an-evicted-write", "TestRandomHolds", "P2: ",
			replaceText("replication/sequencer/speculation.go", "s.evictedVersion = batch.lastVersion", "_ = batch")),
		newSimulationMutation("refusal/retry-lacks-the-version", "TestRandomHolds", "P1: final answer",
			replaceText("storage/requesttable/window.go", "if outcome.RefusedAt != 0 &&", "if outcome.RefusedAt == 1 &&")),
		newServiceMutation("refusal/shows-an-unreadable-prefix", replaceText(path, "case check.Prefix != nil && !", "case false && !")),
		newServiceMutation("refusal/shows-an-unreadable-key", replaceText(path, "case check.Prefix == nil && !", "case false && !")),
		newServiceMutation("refusal/answers-a-revoked-principal", replaceText(path, "s.GetAuthentication(call).IsSuperseded() ||", "")),
	)
}
