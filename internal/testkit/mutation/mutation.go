package main

import (
	"regexp"
	"strings"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

// mutation is a deliberate defect and the test that must detect it.
type mutation struct {
	// name is unique and has the form "group/defect".
	name  string
	edits []overlay.Replacement
	// packagePath is the package of the test, such as "./internal/testkit/simulation".
	packagePath string
	// test is the exact name of a test, or "Test/subtest".
	test string
	// expectedFailure must occur in the output of the failed test. It tells
	// the intended consequence of the defect from an unrelated failure.
	expectedFailure string
}

// mutations is the table that the mutations_*.go files fill.
var mutations []mutation

// registerMutations is called from the init function of each mutations_*.go file.
func registerMutations(group ...mutation) {
	mutations = append(mutations, group...)
}

func (m mutation) getPatch() overlay.Patch {
	return overlay.Patch{Replacements: m.edits}
}

// getRunPattern returns the value for go test's -run flag that selects only m.test.
func (m mutation) getRunPattern() string {
	levels := strings.Split(m.test, "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}

// newSimulationMutation returns a mutation that a test of the simulator must detect.
func newSimulationMutation(name, test, expectedFailure string, edits ...overlay.Replacement) mutation {
	return mutation{name: name, edits: edits, packagePath: "./internal/testkit/simulation", test: test, expectedFailure: expectedFailure}
}

// replaceText changes the only occurrence of oldText in the file internal/path.
func replaceText(path, oldText, newText string) overlay.Replacement {
	return overlay.Replacement{Path: "internal/" + path, Old: oldText, New: newText}
}
