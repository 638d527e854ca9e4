package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a node trust what it reads from its own memory, files or clock.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "local-fault/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("flush-publishes-active-writes", "./internal/storage/store", "TestFlushDoesNotPublishTheBatchThatIsBeingApplied", "Not equal",
			replaceText("storage/store/visible_state.go", "s.visible.Store(&state)", "s.publishStateLocked()")),
	)
}
