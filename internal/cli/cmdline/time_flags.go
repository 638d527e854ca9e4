package cmdline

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

// Day is the unit of the flags that take a number of days.
const Day = 24 * time.Hour

// TimeFlag lets the flag of a transaction ID or of a version take a time instead.
type TimeFlag struct {
	pflag.Value
	name string
	// Instant is zero unless the value is a time.
	Instant time.Time
}

// AcceptTime extends an existing flag of command.
func AcceptTime(command *cobra.Command, name string) *TimeFlag {
	flag := command.Flag(name)
	extended := &TimeFlag{Value: flag.Value, name: name}
	flag.Value, flag.Usage = extended, flag.Usage+"; or a time, such as 2027-01-15T09:30:00+01:00"
	return extended
}

func (f *TimeFlag) Set(text string) (err error) {
	if !ledger.ResemblesTime(text) {
		return f.Value.Set(text)
	}
	f.Instant, err = ledger.ParseTime(text)
	return err
}

// ResolveVersion sets version to the result of find, if the value is a time.
func (f *TimeFlag) ResolveVersion(ctx context.Context, find func(context.Context, time.Time) (ledger.Version, error), version *ledger.Version) (err error) {
	if f.Instant.IsZero() {
		return nil
	}
	if *version, err = find(ctx, f.Instant); errors.Is(err, audit.ErrTimeNotCovered) {
		return fmt.Errorf("%w; omit --%s to read through that version", err, f.name)
	}
	return err
}
