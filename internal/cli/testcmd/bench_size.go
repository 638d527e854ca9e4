package testcmd

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

const (
	// mainJobCoreCount carries five local nodes and the generator at the full rate.
	mainJobCoreCount = 20
	// A smaller machine gets less than its proportion, since smaller batches cost more per transaction.
	fittedRatePerCore = 750
	fittedDuration    = 20 * time.Second
)

// fitToMachine sizes a local run of handoffs that has no --rate, and returns a description of the size.
// It changes no flag that the command line sets, and returns "" for any other run.
func (f *benchFlags) fitToMachine(flags *pflag.FlagSet, coreCount int) string {
	options := &f.options
	if !f.isLocal || flags.Changed("rate") || flags.Changed("profile") || options.Workload != bench.WorkloadHandoff {
		return ""
	}
	if !flags.Changed("duration") {
		options.Duration = fittedDuration
	}
	mainRate := options.Rate
	if coreCount >= mainJobCoreCount {
		return fmt.Sprintf("%d cores carry the whole main job: %d handoffs/s", coreCount, mainRate)
	}
	options.Rate = coreCount * fittedRatePerCore
	if !flags.Changed("keys") {
		options.KeyCount = max(options.KeyCount*options.Rate/mainRate, 2*options.TerminalCount)
	}
	return fmt.Sprintf("the main job needs %d cores and this machine has %d, so this run offers %d handoffs/s on %d keys; --rate %d runs all of it",
		mainJobCoreCount, coreCount, options.Rate, options.KeyCount, mainRate)
}
