package cmdline

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// The exit statuses.
const (
	ExitSuccess  = 0
	ExitFailure  = 1
	ExitUsage    = 2
	ExitDegraded = 3
)

// UsageError marks a failure that a different command line would avoid.
type UsageError struct{ Err error }

func (e UsageError) Error() string { return e.Err.Error() }

// DegradedError marks a finding that needs attention but is no failure.
type DegradedError struct{ Err error }

func (e DegradedError) Error() string { return e.Err.Error() }

func NewUsageError(format string, arguments ...any) error {
	return UsageError{Err: fmt.Errorf(format, arguments...)}
}

// RefuseMissingSubcommand is the RunE of a command that only groups others.
func RefuseMissingSubcommand(command *cobra.Command, _ []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		names = append(names, subcommand.Name())
	}
	return NewUsageError("missing subcommand: expected one of %s", strings.Join(names, ", "))
}
