//go:build unix

package cli

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Watch many clusters, finalize their upgrades, or measure many on one host",
		Args:  cobra.NoArgs,
		RunE:  refuseMissingSubcommand,
	}
	command.AddCommand(newFleetStatusCommand(), newFleetFinalizeCommand(), newFleetBenchCommand())
	return command
}
