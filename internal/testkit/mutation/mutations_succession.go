package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "succession/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const model, interleavings, votePath = "./internal/model/succession", "TestEveryInterleavingDecidesOnePromotion", "model/succession/vote.go"
	const trackers, trackerPath = "./internal/server/successor", "server/successor/tracker.go"
	const processes, tools = "./tests", "TestToolsFollowASwitch"
	registerMutations(
		newMutation("lower-ballot-accepted", model, interleavings, "statement",
			replaceText(votePath, "v.IsDecided || ballot < v.Promised || ballot == v.Promised", "v.IsDecided || ballot == v.Promised")),
		newMutation("hold-after-its-resume", model, interleavings, "is held after its command has ended",
			replaceText(votePath, " || ballot == v.Promised && v.IsClosed {", " {")),
		newMutation("decision-ignores-a-later-promise", model, interleavings, "statement",
			replaceText(votePath, "v != (Vote{Promised: ballot, Accepted: ballot, Statement: statement})", "v.Statement != statement")),
		newMutation("accepted-promotion-not-binding", model, interleavings, "statement",
			replaceText(votePath, "return latest.Statement, len(votes) < nodeCount", "return latest.Statement, false")),
		newMutation("cancellation-writes-nothing", model, "TestCancellationVoidsADelayedFence", "a delayed fence outlasts its cancellation",
			replaceText("model/succession/fence.go", `needsWrite = needsWrite || next.FencedFor == ""`, "")),
		newMutation("replayed-standby-not-asked", trackers, "TestNodeAsksEachReplayedStandbyBeforeItServes", "the node serves before it has asked",
			replaceText(trackerPath, "(view.awaitsPoll || !view.isCaughtUp)", "view.awaitsPoll")),
		newMutation("suspended-leader-decides", "./internal/replication/sequencer", "TestSuspendedLeaderDecidesNoRequest", "a suspended leader decided a request",
			replaceText("replication/sequencer/evaluate.go", "&& s.options.IsSuspended())", "&& false)")),
		newMutation("newest-key-forgotten", trackers, "TestReplayRevivesNoReplacedKey", "a replaced key is accepted",
			replaceText(trackerPath, "view.NewestKey = t.savedKey", "")),
		newMutation("earlier-ledger-deleted", "./internal/replication/standby", "TestFirstCopyDeletesOnlyItsOwnFiles", "must be kept",
			replaceText("replication/standby/open.go", "errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0", "len(entries) >= 0")),
		newMutation("unsigned-writes-not-saved", "./internal/replication/standby", "TestUnsignedWritesOutlastAResetAndARestart", "a received revocation is forgotten",
			replaceText("replication/standby/unsigned.go", "return f.files.writeFile(unsignedFileName, saved)", "return nil")),
		newMutation("progress-passes-the-fence", "./internal/server/watch", "TestProgressNamesNoRecordAfterAFence", "a progress event follows the fence",
			replaceText("server/watch/watcher.go", "!w.hub.source.IsFenced()", "true")),
		newMutation("foreign-endpoint-is-final", "./internal/admin/promotion", "TestCommandsPassOverForeignAndOlderNodes", "one foreign endpoint fails the command",
			replaceText("admin/promotion/standby.go", "return !foreignEndpoints[other]", "return false")),
		newMutation("switch-completes-a-lossy-promotion", processes, "TestSwitchNeverCompletesALossyPromotion", "a command passed over a promotion",
			replaceText("admin/promotion/decision.go", "expected != nil && p.Cluster != nil {", "false {"),
			replaceText("admin/promotion/decision.go", "err := p.inspectNodes(ctx); err != nil {", "err := p.inspectNodes(ctx); err != nil && p.Cluster == nil {"),
			replaceText("admin/promotion/decision.go", "case p.Cluster == nil:", "case true:")),
		newMutation("switch-ignores-peer-ports", processes, "TestSwitchNeedsThePeerPorts", "the cluster was fenced for nodes that cannot form one",
			replaceText("admin/promotion/promote.go", "if err != nil && p.Cluster == nil {", "if err != nil {")),
		newMutation("first-admin-name-not-reserved", processes, tools, "principal add admin@",
			replaceText("model/access/change.go", "previous == nil && firstAdminPattern", "false && firstAdminPattern")),
		newMutation("superseded-backup-succeeds", processes, tools, "ledgerkv [backup",
			replaceText("admin/backup/succession.go", `c.source); successorID != "" {`, "c.source); false {")),
		newMutation("standby-tag-accepted", processes, tools, "a request with the tag of a standby was decided",
			replaceText("server/service/succession.go", "bytes.Contains(request.ClientID, tag) || ", "")),
	)
}
