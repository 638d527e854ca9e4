package main

// These mutations change how an addition is resolved.
func init() {
	const path = "replication/sequencer/addition.go"
	registerMutations(
		newSimulationMutation("addition/ignores-speculative-state", "TestAdditionsAcrossARollback", "P1: counter",
			replaceText(path, "latest != nil {", "latest != nil && latest.value.entry.Deleted {")),
		newSimulationMutation("addition/answers-with-the-delta", "TestAdditionsAcrossARollback", "was answered with the sums",
			replaceText(path, "AppendSum(sums, addition.sum)", "AppendSum(sums, write.Add.Delta)")),
		newSimulationMutation("addition/ignores-maximum", "TestAdditionsAcrossARollback", "P1: condition",
			replaceText("model/transaction/addition.go", "case sum > a.Max:", "case false:")),
	)
}
