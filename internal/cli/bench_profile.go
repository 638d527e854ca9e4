package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

const productionProfileName = "production"

// productionDefaults replaces the defaults of flags that other runs have too.
var productionDefaults = map[string]string{
	"tls": "true", "keys": "16000000", "distribution": "uniform", "duration": "10m",
	"read-rate": "2000", "read-terminals": "200", "history-rate": "200", "watchers": "100",
}

func (f *benchFlags) addProfileFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.profile, "profile", "", "`production` runs handoffs as users do: TLS, archive, a state larger than the caches, and back-office traffic")
	production := &f.production
	f.profileOnly = pflag.NewFlagSet("profile", pflag.ContinueOnError)
	f.profileOnly.StringVar((*string)(&production.Start), "start", string(bench.StartSettled),
		"when the profile measures: settled (once compaction debt is stable), loaded (directly after the load) or cold (after a restart with empty caches)")
	f.profileOnly.DurationVar(&production.SettleTimeout, "settle-timeout", 3*time.Minute, "the longest wait of --start settled")
	f.profileOnly.Float64Var(&production.CacheFraction, "cache-fraction", 0.333, "part of its state that a node of the profile may cache; 0 sets no limit")
	f.profileOnly.IntVar(&production.ReceiptRate, "receipt-rate", 100, "receipts per second in the profile")
	f.profileOnly.IntVar(&production.ScanRate, "scan-rate", 50_000, "keys per second of the profile's continuous scan")
	f.profileOnly.IntVar(&production.DocumentRate, "document-rate", 2, "writes of 1 MiB per second in the profile")
	f.profileOnly.StringVar(&production.CPUProfileDirectory, "cpu-profile", "", "save a CPU profile of each node, from the first 30s of the measurement, in `DIR`")
	flags.AddFlagSet(f.profileOnly)
}

// applyProfile sets the flags that the command line leaves unset.
func (f *benchFlags) applyProfile(flags *pflag.FlagSet) (err error) {
	switch {
	case !flags.Changed("profile"):
		return refuseChangedFlags(f.profileOnly, "--profile "+productionProfileName)
	case f.profile != productionProfileName:
		return fmt.Errorf("profile is %.64q, expected %s", f.profile, productionProfileName)
	case !f.isLocal:
		return errors.New("--profile requires --local")
	}
	for name, value := range productionDefaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	if f.production.Start != bench.StartSettled && !flags.Changed("warmup") {
		f.options.Warmup = 0
	}
	f.options.DeletesEvents, f.local.Production = true, &f.production
	return errors.Join(err, bench.ValidateProduction(f.options, f.production))
}

func refuseChangedFlags(flags *pflag.FlagSet, requirement string) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s requires %s", flag.Name, requirement)
		}
	})
	return err
}
