package operatorcmd

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/volume"
)

func NewForceRejoinCommand() *cobra.Command {
	const timeout = 5 * time.Second
	var dataDirectory string
	var acceptDataLoss bool
	command := &cobra.Command{
		Use:   "force-rejoin --data-dir DIR --accept-data-loss",
		Short: "Make a recovering node stop waiting for its peers",
		Long: `Make the recovering node that runs on DIR stop waiting for its peers.
Try "ledgerkv rejoin" first, which loses nothing if a majority has intact disks.

A node that cannot prove that its disk is current waits until enough peers have
told it what it may have acknowledged; "ledgerkv status" shows for whom. If those
peers are gone permanently, this command lets it vote on what the reachable ones
know. Writes that only the missing nodes held are lost, and their transaction IDs
may be issued again. Restart the missing nodes only with empty data directories.
If a majority is gone, use "ledgerkv recover", which issues no ID again.`,
		Example: "  ledgerkv force-rejoin --data-dir /var/lib/ledgerkv --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !acceptDataLoss {
				return cmdline.NewUsageError("committed writes may be lost; read --help, then confirm with --accept-data-loss")
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := volume.ForceRejoin(ctx, dataDirectory); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), `The node took the request. Follow it with "ledgerkv status".`)
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data directory of the running node")
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false, "confirm that committed writes may be lost")
	_ = command.MarkFlagRequired("data-dir")
	return command
}
