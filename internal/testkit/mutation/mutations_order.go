package main

// These mutations let a line pass an undecided one, or state an outcome that is not known.
func init() {
	const (
		sequencer, model = "./internal/replication/sequencer", "TestOrderMatchesSerialExecution"
		evaluate         = "replication/sequencer/evaluate.go"
	)
	for _, defect := range []struct{ name, packagePath, test, expectedFailure, path, oldText, newText string }{
		{"line-passes-undecided-line", sequencer, model, "passes an undecided one", evaluate, "&attempt.requests[index], false)", "&attempt.requests[index], true)"},
		{"submission-continues-after-fence", sequencer, model, "passes an undecided one", evaluate, "!isDecided && !isLastOfSubmission(", "false && !isDecided && !isLastOfSubmission("},
		{"resend-omits-undecided-line", sequencer, model, "passes an undecided one", "replication/forward/submission.go", "if s.results[index].Code.IsUndecided() {", "if false {"},
		{"unordered-number-is-not-speculative", sequencer, model, "supersedes the line", "replication/sequencer/prefetch_buffers.go", "!requests[index].Reserved", "requests[index].Order.IsOrdered"},
		{"out-of-order-needs-no-majority", sequencer, model, "confirmation of a majority", evaluate,
			"LastNumber: lastNumber}\n\t\t\tbuilder.replyAtCommit(origin, reply)", "LastNumber: prepared.lastNumber}\n\t\t\ts.options.Reply(origin, reply)"},
	} {
		added := newSimulationMutation("order/"+defect.name, defect.test, defect.expectedFailure, replaceText(defect.path, defect.oldText, defect.newText))
		added.packagePath = defect.packagePath
		registerMutations(added)
	}
}
