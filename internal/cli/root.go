// Package cli assembles the ledgerkv command from the packages below it, runs it and chooses its exit status.
// Results go to standard output and diagnostics to standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/internal/cli/auditcmd"
	"hubbard.example/ledgerkv/internal/cli/clientcmd"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ledgerkv",
		Short:         "A replicated key-value store with an append-only, auditable ledger",
		Version:       buildinfo.Describe(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		clientcmd.NewGetCommand(), clientcmd.NewPutCommand(), clientcmd.NewAddCommand(), clientcmd.NewDeleteCommand(),
		clientcmd.NewDeletePrefixCommand(), clientcmd.NewScanCommand(), clientcmd.NewTxnCommand(), clientcmd.NewImportCommand(),
		clientcmd.NewStatusCommand(), clientcmd.NewHistoryCommand(), clientcmd.NewWatchCommand(), clientcmd.NewReceiptCommand(),
		clientcmd.NewCheckpointCommand(), clientcmd.NewTopCommand(), clientcmd.NewRuleCommand(), clientcmd.NewRetentionCommand(),
		auditcmd.NewAuditCommand(),
	)
	addOperatorCommands(root)
	cmdline.MakeFlagsStrict(root)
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
	output := &cmdline.CheckedOutput{Writer: stdout}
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
	if writeErr := output.GetError(); writeErr != nil && !errors.Is(err, writeErr) {
		fmt.Fprintf(stderr, "%s: the output is incomplete: %v\n", command.CommandPath(), errors.Join(writeErr, err))
		return cmdline.ExitFailure
	}
	if err == nil {
		return cmdline.ExitSuccess
	}
	fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
	if errors.As(err, new(cmdline.DegradedError)) {
		return cmdline.ExitDegraded
	}
	if started && !errors.As(err, new(cmdline.UsageError)) {
		return cmdline.ExitFailure
	}
	fmt.Fprintf(stderr, "\nUsage:\n  %s\n", command.UseLine())
	if command.HasAvailableSubCommands() {
		fmt.Fprintf(stderr, "\nRun %q for the list of commands.\n", command.CommandPath()+" --help")
	}
	if command.Example != "" {
		fmt.Fprintf(stderr, "\nExamples:\n%s\n", command.Example)
	}
	return cmdline.ExitUsage
}
