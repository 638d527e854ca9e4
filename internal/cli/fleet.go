package cli

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Watch many clusters, or measure many on one host",
		Args:  cobra.NoArgs,
		RunE:  refuseMissingSubcommand,
	}
	command.AddCommand(newFleetStatusCommand(), newFleetBenchCommand())
	return command
}
