package cmdline

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

const DefaultRequestTimeout = 10 * time.Second

// ClientFlags are the flags of every client command.
type ClientFlags struct {
	*ConnectionFlags
	json    bool
	Timeout time.Duration
	// LoadedOptions is set by RunWithClient, since a credential from a pipe cannot be read again.
	LoadedOptions client.Options
}

func AddClientFlags(command *cobra.Command, defaultTimeout time.Duration) *ClientFlags {
	flags := &ClientFlags{ConnectionFlags: AddConnectionFlags(command)}
	command.Flags().BoolVar(&flags.json, "json", false, "print JSON, one object per line")
	command.Flags().DurationVar(&flags.Timeout, "timeout", defaultTimeout, "time limit of each request, retries included")
	return flags
}

// RunWithClient calls run with a client and a printer for the command's output.
func (f *ClientFlags) RunWithClient(command *cobra.Command, run func(*client.Client, *ResultPrinter) error) error {
	if f.Timeout <= 0 {
		return NewUsageError("--timeout is %v, expected a positive duration", f.Timeout)
	}
	options, err := f.LoadClientOptions()
	if err != nil {
		return err
	}
	f.LoadedOptions = options
	options.ClientID, options.Timeout, options.AttemptTimeout = "cli", f.Timeout, max(f.Timeout/2, client.DefaultAttemptTimeout)
	connection, err := client.New(options)
	if err != nil {
		return UsageError{Err: err}
	}
	defer connection.Close()
	printer := NewResultPrinter(command.OutOrStdout(), f.json)
	err = run(connection, printer)
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		err = fmt.Errorf("%w; name this cluster's ca.crt with --credentials or --ca-file", err)
	}
	return printer.FinishOutput(err)
}
