package cli

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Watch many clusters, or measure how many one host carries",
		Args:  cobra.NoArgs,
		RunE:  refuseMissingSubcommand,
	}
	command.AddCommand(newFleetStatusCommand(), newFleetBenchCommand())
	return command
}
