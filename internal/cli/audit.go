package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit COMMAND",
		Short: "Verify, compare, export and replay ledger directories offline",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("missing subcommand: expected verify, compare, export, snapshots, members or replay")
		},
	}
	command.AddCommand(newAuditVerifyCommand(), newAuditCompareCommand(), newAuditExportCommand(),
		newAuditSnapshotsCommand(), newAuditMembersCommand(), newAuditReplayCommand())
	return command
}

// requireDirectories extends checkCount with a check that each argument is a directory.
func requireDirectories(checkCount cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(checkCount, func(_ *cobra.Command, arguments []string) error {
		for _, directory := range arguments {
			info, err := os.Stat(directory)
			if err != nil {
				return fmt.Errorf("LEDGER_DIR: %w", err)
			}
			if !info.IsDir() {
				return fmt.Errorf("LEDGER_DIR %q is not a directory", directory)
			}
		}
		return nil
	})
}

func addVersionFlag(command *cobra.Command, version *ledger.Version, name, usage string) {
	command.Flags().Uint64Var((*uint64)(version), name, 0, usage)
}

func addRangeFlags(command *cobra.Command, versions *audit.Range) {
	addVersionFlag(command, &versions.From, "from", "first `version` (default: 1)")
	addVersionFlag(command, &versions.To, "to", "last `version` (default: the ledger's last)")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if first := max(versions.From, 1); command.Flags().Changed("to") && versions.To < first {
			return newUsageError("--to is %d, expected at least the first version, %d", versions.To, first)
		}
		return nil
	}
}

// printAuditFailureJSON prints the report of a failed --json command, and returns cause.
func printAuditFailureJSON(stdout io.Writer, cause error) error {
	type failure struct {
		*audit.Location
		Message string `json:"message"`
	}
	report := struct {
		OK    bool    `json:"ok"`
		Error failure `json:"error"`
	}{Error: failure{Message: cause.Error()}}
	if checkError, isCheckError := errors.AsType[*audit.CheckError](cause); isCheckError {
		report.Error = failure{Location: &checkError.Location, Message: checkError.Err.Error()}
	}
	return errors.Join(cause, json.NewEncoder(stdout).Encode(report))
}
