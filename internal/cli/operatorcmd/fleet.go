package operatorcmd

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

// NewFleetCommand lacks "fleet bench", which is a test tool.
func NewFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Watch many clusters, finalize their upgrades, or measure many on one host",
		Args:  cobra.NoArgs,
		RunE:  cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newFleetStatusCommand(), newFleetFinalizeCommand())
	return command
}
