package operatorcmd

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/volume"
)

func newUpgradeMigrateCommand() *cobra.Command {
	var configPath, dataDirectory string
	var memberAuthorities []string
	command := &cobra.Command{
		Use:   "migrate --config FILE --data-dir DIR",
		Short: "Convert the data directory of a stopped node at cluster version 1; this cannot be undone",
		Long: `This release does not serve a data directory that an earlier one has left at cluster
version 1. Stop every node, run this command for each, and start them again. Once all
members are connected, the cluster moves to version 2 by itself, and you can finalize.

Afterwards release 0.1.0 refuses the directory. The command reads the whole store once,
rewrites no table and no record, and may be repeated. It is refused while ca.crt
holds a CA of clients.`,
		Example: "  ledgerkv upgrade migrate --config cluster/node-1/config.toml --data-dir /var/lib/ledgerkv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeConfig, err := config.Load(configPath)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			wasAtVersion1, err := volume.MigrateDataDirectory(command.Context(), nodeConfig, dataDirectory, memberAuthorities, logger)
			if err != nil {
				return err
			}
			if wasAtVersion1 {
				fmt.Fprintf(command.OutOrStdout(), "Migrated the data directory of node %d. Start it once every node is migrated.\n", nodeConfig.NodeID)
			} else {
				fmt.Fprintf(command.OutOrStdout(), "The data directory of node %d needs no further migration.\n", nodeConfig.NodeID)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the node's config.toml")
	flags.StringVar(&dataDirectory, "data-dir", "", "directory of the node's data")
	flags.StringArrayVar(&memberAuthorities, "member-ca", nil, "`subject` of a CA in ca.crt that issued another member's certificate; repeatable")
	_ = command.MarkFlagRequired("config")
	_ = command.MarkFlagRequired("data-dir")
	return command
}
