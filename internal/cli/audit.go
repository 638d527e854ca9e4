package cli

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit COMMAND",
		Short: "Verify, compare, export and replay ledger directories offline",
		Args:  cobra.NoArgs,
		RunE:  refuseMissingSubcommand,
	}
	command.AddCommand(newAuditVerifyCommand(), newAuditCompareCommand(), newAuditGetCommand(), newAuditExportCommand(), newAuditExtractCommand(),
		newAuditSnapshotsCommand(), newAuditMembersCommand(), newAuditReplayCommand())
	return command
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
