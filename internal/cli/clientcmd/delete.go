package clientcmd

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

func NewDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a key",
		Long: `Delete a key and print the committed transaction ID. Its earlier values remain in
the ledger. Deleting a missing key succeeds unless --if-exists is given.`,
		Example: `  ledgerkv delete hold/MSCU1234566
  ledgerkv delete hold/MSCU1234566 --if-transaction-id 3.1052`,
		Args: cobra.ExactArgs(1),
	}
	flags := addWriteFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.commitWrite(command, client.Write{Key: arguments[0], Delete: true})
	}
	return command
}
