package cli

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Watch many clusters, or measure how many one host carries",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return newUsageError("a subcommand is required") },
	}
	command.AddCommand(newFleetStatusCommand(), newFleetBenchCommand())
	return command
}
