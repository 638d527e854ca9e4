package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

// timeFlag lets the flag of a transaction ID or of a version take a time instead.
type timeFlag struct {
	pflag.Value
	name string
	// instant is zero unless the value is a time.
	instant time.Time
}

// acceptTime extends an existing flag of command.
func acceptTime(command *cobra.Command, name string) *timeFlag {
	flag := command.Flag(name)
	extended := &timeFlag{Value: flag.Value, name: name}
	flag.Value, flag.Usage = extended, flag.Usage+"; or a time, such as 2027-01-15T09:30:00+01:00"
	return extended
}

func (f *timeFlag) Set(text string) (err error) {
	if !ledger.ResemblesTime(text) {
		return f.Value.Set(text)
	}
	f.instant, err = ledger.ParseTime(text)
	return err
}

// resolveVersion sets version to the result of find, if the value is a time.
func (f *timeFlag) resolveVersion(ctx context.Context, find func(context.Context, time.Time) (ledger.Version, error), version *ledger.Version) (err error) {
	if f.instant.IsZero() {
		return nil
	}
	if *version, err = find(ctx, f.instant); errors.Is(err, audit.ErrTimeNotCovered) {
		return fmt.Errorf("%w; omit --%s to read through that version", err, f.name)
	}
	return err
}
