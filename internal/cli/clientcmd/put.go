package clientcmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func NewPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set the value of a key",
		Long: `Set the value of a key and print the committed transaction ID. The value is the
argument or the exact bytes of --file. A failed condition exits with status 1.`,
		Example: `  ledgerkv put container/MSCU1234566 'held by A' --if-absent
  ledgerkv put container/MSCU1234566 'held by B' --if-value 'held by A'
  ledgerkv put -- reefer/7/celsius -18
  ledgerkv put manifest/9 --file manifest.pdf
  gzip < manifest.xml | ledgerkv put manifest/10 --file -`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags := addWriteFlags(command)
	path := command.Flags().String("file", "", "read the value from this `PATH`; - is standard input")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		write := client.Write{Key: arguments[0]}
		switch hasArgument := len(arguments) == 2; {
		case hasArgument == (*path != ""):
			return cmdline.NewUsageError("expected exactly one of VALUE and --file")
		case hasArgument:
			write.Value = []byte(arguments[1])
		default:
			if write.Value, err = readValue(command, *path); err != nil {
				return err
			}
		}
		return flags.commitWrite(command, write)
	}
	return command
}

func readValue(command *cobra.Command, path string) ([]byte, error) {
	input, err := cmdline.OpenInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	value, err := io.ReadAll(io.LimitReader(input, transaction.MaxValueBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read value: %w", err)
	}
	if len(value) > transaction.MaxValueBytes {
		return nil, fmt.Errorf("the value in --file %q exceeds the limit of %d bytes", path, transaction.MaxValueBytes)
	}
	return value, nil
}
