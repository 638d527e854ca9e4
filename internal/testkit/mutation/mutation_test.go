package main

import (
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

func TestEveryMutationApplies(t *testing.T) {
	moduleRoot, err := overlay.FindModuleRoot(t.Context())
	require.NoError(t, err)
	names := map[string]bool{}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			require.False(t, names[m.name], "duplicate name")
			names[m.name] = true
			require.NotEmpty(t, m.edits)
			require.NotEmpty(t, m.test)
			require.NotEmpty(t, m.expectedFailure)
			_, err := m.getPatch().RenderFiles(moduleRoot)
			require.NoError(t, err)
		})
	}
}

func TestOnlyTheExpectedFailureKillsAMutation(t *testing.T) {
	m := mutation{expectedFailure: "P1: lost write"}
	exitError := &exec.ExitError{}
	for expected, run := range map[verdict]struct {
		output string
		err    error
	}{
		verdictKilled:            {"--- FAIL: TestExample\nP1: lost write", exitError},
		verdictSurvived:          {"P1: lost write\nok", nil},
		verdictNotApplied:        {"", overlay.ErrMismatch},
		verdictNotCompiled:       {"\"P1: lost write\" is not used\nFAIL example [build failed]", exitError},
		verdictUnexpectedFailure: {"panic: test timed out", exitError},
		verdictNotRun:            {"", errors.New("no space left on device")},
	} {
		require.Equal(t, expected, classifyRun(m, run.output, run.err))
		var report strings.Builder
		err := reportResults(&report, []mutation{m}, []result{{verdict: expected}}, false)
		require.Equal(t, expected == verdictKilled, err == nil, "verdict=%s error=%v", expected, err)
		require.Contains(t, report.String(), expected)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for message, parsed := range map[string]options{
		"-parallel is 0": {},
		"parse -run":     {parallelCount: 1, namePattern: "("},
		"matches none":   {parallelCount: 1, namePattern: "^$"},
	} {
		require.ErrorContains(t, checkMutations(t.Context(), mutations, parsed, io.Discard), message)
	}
}
