// Package cli implements the ledgerkv command, with one file per subcommand.
// Results go to standard output and diagnostics to standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
)

// The exit statuses.
const (
	exitSuccess  = 0
	exitFailure  = 1
	exitUsage    = 2
	exitDegraded = 3
)

// usageError marks a failure that a different command line would avoid.
type usageError struct{ error }

// degradedError marks a finding that needs attention but is no failure.
type degradedError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// refuseMissingSubcommand is the RunE of a command that only groups others.
func refuseMissingSubcommand(command *cobra.Command, _ []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		names = append(names, subcommand.Name())
	}
	return newUsageError("missing subcommand: expected one of %s", strings.Join(names, ", "))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ledgerkv",
		Short:         "A replicated key-value store with an append-only, auditable ledger",
		Version:       buildinfo.Describe(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newGetCommand(), newPutCommand(), newAddCommand(), newDeleteCommand(), newDeletePrefixCommand(), newScanCommand(), newTxnCommand(), newImportCommand(), newStatusCommand())
	root.AddCommand(newHistoryCommand(), newWatchCommand(), newReceiptCommand(), newCheckpointCommand(), newTopCommand())
	root.AddCommand(newRuleCommand(), newRetentionCommand(), newAuditCommand())
	addOperatorCommands(root)
	makeFlagsStrict(root)
	return root
}

// Run executes one command line and returns its exit status. SIGINT and
// SIGTERM cancel the command's context.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	output := &checkedOutput{Writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	// Cobra's own errors are untyped; all of them precede the start of a command.
	started := false
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), checkFlagConditions(command.Flags(), arguments))
		started = err == nil
		return err
	}

	command, err := root.ExecuteContextC(ctx)
	if writeErr := output.getError(); writeErr != nil && !errors.Is(err, writeErr) {
		fmt.Fprintf(stderr, "%s: the output is incomplete: %v\n", command.CommandPath(), errors.Join(writeErr, err))
		return exitFailure
	}
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
	if errors.As(err, new(degradedError)) {
		return exitDegraded
	}
	if started && !errors.As(err, new(usageError)) {
		return exitFailure
	}
	fmt.Fprintf(stderr, "\nUsage:\n  %s\n", command.UseLine())
	if command.HasAvailableSubCommands() {
		fmt.Fprintf(stderr, "\nRun %q for the list of commands.\n", command.CommandPath()+" --help")
	}
	if command.Example != "" {
		fmt.Fprintf(stderr, "\nExamples:\n%s\n", command.Example)
	}
	return exitUsage
}
