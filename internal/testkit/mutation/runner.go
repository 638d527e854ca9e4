package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

// testTimeout limits one test binary. It excludes compilation.
const testTimeout = 5 * time.Minute

// verdict classifies one mutation. Only verdictKilled passes the check.
type verdict string

const (
	verdictKilled            verdict = "killed"
	verdictSurvived          verdict = "SURVIVED"
	verdictNotApplied        verdict = "DOES NOT APPLY"
	verdictNotCompiled       verdict = "DOES NOT COMPILE"
	verdictUnexpectedFailure verdict = "UNEXPECTED FAILURE"
	verdictNotRun            verdict = "NOT RUN"
)

type result struct {
	verdict  verdict
	output   string
	duration time.Duration
}

// runTests runs the tests of packagePath that match pattern, with patch applied.
func runTests(ctx context.Context, moduleRoot string, patch overlay.Patch, packagePath, pattern string, flags ...string) (string, error) {
	arguments := append([]string{"-count=1", "-vet=off", "-ldflags=-w", "-timeout=" + testTimeout.String(), "-run=" + pattern}, flags...)
	output, err := patch.RunGo(ctx, moduleRoot, "test", append(arguments, "-tags=process", packagePath)...)
	return string(output), err
}

// checkBaseline returns an error unless the test of every selected mutation
// exists and passes on the unchanged source.
func checkBaseline(ctx context.Context, moduleRoot, packagePath string, selected []mutation) error {
	var patterns []string
	for _, m := range selected {
		patterns = append(patterns, m.getRunPattern())
	}
	slices.Sort(patterns)
	output, err := runTests(ctx, moduleRoot, overlay.Patch{}, packagePath, strings.Join(slices.Compact(patterns), "|"), "-v")
	if err != nil {
		return fmt.Errorf("test package %s without a mutation: %w\n%s", packagePath, err, output)
	}
	for _, m := range selected {
		if !strings.Contains(output, "--- PASS: "+m.test+" ") {
			return fmt.Errorf("mutation %s: package %s ran no test named %s", m.name, packagePath, m.test)
		}
	}
	return nil
}

func runMutation(ctx context.Context, moduleRoot string, m mutation) result {
	start := time.Now()
	output, err := runTests(ctx, moduleRoot, m.getPatch(), m.packagePath, m.getRunPattern(), "-failfast")
	if classifyRun(m, output, err) == verdictUnexpectedFailure {
		// Subtests from a map run in random order, so another may have failed before the expected one ran.
		output, err = runTests(ctx, moduleRoot, m.getPatch(), m.packagePath, m.getRunPattern())
	}
	outcome := result{verdict: classifyRun(m, output, err), output: output, duration: time.Since(start)}
	if output == "" && err != nil {
		outcome.output = err.Error()
	}
	return outcome
}

// classifyRun interprets the output and error of go test.
func classifyRun(m mutation, output string, err error) verdict {
	var exitError *exec.ExitError
	switch {
	case err == nil:
		return verdictSurvived
	case errors.Is(err, overlay.ErrMismatch):
		return verdictNotApplied
	case !errors.As(err, &exitError):
		return verdictNotRun
	case strings.Contains(output, "[build failed]"), strings.Contains(output, "[setup failed]"):
		return verdictNotCompiled
	case !strings.Contains(output, m.expectedFailure):
		return verdictUnexpectedFailure
	default:
		return verdictKilled
	}
}
