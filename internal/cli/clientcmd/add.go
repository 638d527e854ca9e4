package clientcmd

import (
	"strconv"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add KEY DELTA",
		Short: "Add to the integer that a key holds",
		Long: `Add DELTA to the decimal integer that a key holds, or to 0 if the key does not
exist. Print the committed transaction ID, the key and the sum, separated by tabs.
A value that is no integer, an overflow or a crossed bound exits with status 1.
A negative DELTA needs "--" after the flags.`,
		Example: `  ledgerkv add yard/7/occupancy 1 --max 5000
  ledgerkv add --min 0 -- yard/7/occupancy -1`,
		Args: cobra.ExactArgs(2),
	}
	flags := addWriteFlags(command)
	minimum := command.Flags().Int64("min", 0, "only if the sum is at least this `integer`")
	maximum := command.Flags().Int64("max", 0, "only if the sum is at most this `integer`")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var addition client.Addition
		if addition.Delta, err = strconv.ParseInt(arguments[1], 10, 64); err != nil {
			return cmdline.NewUsageError("DELTA is %.40q, expected a decimal integer from -2^63 to 2^63-1", arguments[1])
		}
		if command.Flags().Changed("min") {
			addition.Min = minimum
		}
		if command.Flags().Changed("max") {
			addition.Max = maximum
		}
		return flags.commitWrite(command, client.Write{Key: arguments[0], Add: &addition})
	}
	return command
}
