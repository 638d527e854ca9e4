package cmdline

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/ledger"
)

// DecimalFlag replaces pflag's integers, which read a leading zero as octal.
// File names have zero-padded versions.
type DecimalFlag uint64

func (f *DecimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected a decimal integer from 0 to 2^64-1")
	}
	*f = DecimalFlag(value)
	return nil
}

func (f *DecimalFlag) Type() string { return "uint64" }

func (f *DecimalFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

type versionFlag struct{ *DecimalFlag }

func (f versionFlag) Set(text string) error {
	if id, err := ledger.ParseTransactionID(text); err == nil {
		return fmt.Errorf("expected a version; that of transaction %s is %d", id, id.Version)
	}
	return f.DecimalFlag.Set(text)
}

func AddVersionFlag(command *cobra.Command, version *ledger.Version, name, usage string) {
	command.Flags().Var(versionFlag{(*DecimalFlag)(version)}, name, usage)
}
