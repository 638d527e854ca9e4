package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

func newAuditCompareCommand() *cobra.Command {
	var from ledger.Version
	var outputJSON bool
	command := &cobra.Command{
		Use:     "compare LEDGER_DIR LEDGER_DIR...",
		Short:   "Check that replicas hold the same bytes, or name the first differing version",
		Example: "  ledgerkv audit compare node-1/ledger node-2/ledger node-3/ledger",
		Args:    requireDirectories(cobra.MinimumNArgs(2)),
		RunE: func(command *cobra.Command, directories []string) error {
			stdout := command.OutOrStdout()
			result, err := audit.CompareFrom(command.Context(), directories, from)
			switch {
			case err != nil && outputJSON:
				return printAuditFailureJSON(stdout, err)
			case err != nil:
				return err
			case outputJSON:
				return json.NewEncoder(stdout).Encode(struct {
					OK bool `json:"ok"`
					*audit.CompareResult
				}{true, result})
			}
			fmt.Fprintf(stdout, "ok: %d replicas agree; all hold version %d\n", len(result.Replicas), result.CommonVersion)
			for _, replica := range result.Replicas {
				fmt.Fprintf(stdout, "%q ends at version %d\n", replica.Directory, replica.LastVersion)
			}
			return nil
		},
	}
	addVersionFlag(command, &from, "from", "start at the chunk that holds this `version` (default: 1)")
	command.Flags().BoolVar(&outputJSON, "json", false, "print the result as JSON")
	return command
}
