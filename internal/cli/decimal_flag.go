package cli

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/ledger"
)

// decimalFlag replaces pflag's integers, which read a leading zero as octal.
// File names have zero-padded versions.
type decimalFlag uint64

func (f *decimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected a decimal integer from 0 to 2^64-1")
	}
	*f = decimalFlag(value)
	return nil
}

func (f *decimalFlag) Type() string { return "uint64" }

func (f *decimalFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

type versionFlag struct{ *decimalFlag }

func (f versionFlag) Set(text string) error {
	if id, err := ledger.ParseTransactionID(text); err == nil {
		return fmt.Errorf("expected a version; that of transaction %s is %d", id, id.Version)
	}
	return f.decimalFlag.Set(text)
}

func addVersionFlag(command *cobra.Command, version *ledger.Version, name, usage string) {
	command.Flags().Var(versionFlag{(*decimalFlag)(version)}, name, usage)
}
