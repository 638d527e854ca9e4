package testcmd

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/diskemulator"
)

const (
	productionProfileName = "production"
	// fullSizeProfileName is the production profile with the default of --cache-per-key that a full-size node has.
	fullSizeProfileName = "full-size"
	emulatorCommandName = "emulate-disk"
)

// productionDefaults replaces the defaults of flags that other runs have too.
var productionDefaults = map[string]string{
	"tls": "true", "keys": "16000000", "distribution": "uniform", "duration": "10m",
	"read-rate": "2000", "read-terminals": "200", "history-rate": "200", "watchers": "100",
}

func (f *benchFlags) addProfileFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.profile, "profile", "", "`production` runs handoffs as users do: TLS, archive, a state larger than the caches, and back-office traffic; "+
		"full-size also has the cache misses of 1.2 billion keys on a node with 32 GB")
	production := &f.production
	f.profileOnly = pflag.NewFlagSet("profile", pflag.ContinueOnError)
	f.profileOnly.StringVar((*string)(&production.Start), "start", string(bench.StartSettled),
		"when the profile measures: settled (once compaction debt is stable), loaded (directly after the load) or cold (after a restart with empty caches)")
	f.profileOnly.DurationVar(&production.SettleTimeout, "settle-timeout", 3*time.Minute, "the longest wait of --start settled")
	f.profileOnly.Float64Var(&production.CacheFraction, "cache-fraction", 0.333, "part of its state that a node of the profile may cache; 0 sets no limit")
	f.profileOnly.Float64Var(&production.CacheBytesPerKey, "cache-per-key", 0,
		fmt.Sprintf("`bytes` per key that a node may cache, in place of --cache-fraction; %d with --profile full-size", bench.FullSizeCacheBytesPerKey))
	f.profileOnly.StringVar((*string)(&production.RealDisk), "real-disk", string(bench.RealDiskShared),
		"shared puts all nodes on the host's disk; leader or follower puts one there, and emulates a disk in memory for each of the others")
	f.profileOnly.StringVar((*string)(&production.FileSystem), "file-system", string(diskemulator.FileSystemOfRealDisk),
		"file system of the emulated disks: one of "+cmdline.JoinChoices(diskemulator.FileSystems))
	f.profileOnly.IntVar(&production.ReceiptRate, "receipt-rate", 100, "receipts per second in the profile")
	f.profileOnly.IntVar(&production.ScanRate, "scan-rate", 50_000, "keys per second of the profile's continuous scan")
	f.profileOnly.IntVar(&production.DocumentRate, "document-rate", 2, "writes of 1 MiB per second in the profile")
	f.profileOnly.BoolVar(&production.HasHoldRule, "hold-rule", false, "enforce a rule that the container of each handoff has no hold")
	f.profileOnly.IntVar(&production.HoldCount, "holds", 10_000, "holds on other containers, with --hold-rule")
	f.profileOnly.DurationVar(&f.options.EventRetention, "retention", 0, "remove the events with a retention policy of this duration, in place of one delete per handoff")
	f.profileOnly.StringVar(&production.CPUProfileDirectory, "cpu-profile", "", "save a CPU profile of each node, from the first 30s of the measurement, in `DIR`")
	flags.AddFlagSet(f.profileOnly)
}

// applyProfile sets the flags that the command line leaves unset.
func (f *benchFlags) applyProfile(flags *pflag.FlagSet) (err error) {
	switch {
	case !flags.Changed("profile"):
		return refuseChangedFlags(f.profileOnly, "--profile "+productionProfileName)
	case f.profile != productionProfileName && f.profile != fullSizeProfileName:
		return fmt.Errorf("profile is %.64q, expected %s or %s", f.profile, productionProfileName, fullSizeProfileName)
	case flags.Changed("cache-fraction") && (f.profile == fullSizeProfileName || flags.Changed("cache-per-key")):
		return errors.New("--cache-fraction excludes --cache-per-key and --profile " + fullSizeProfileName)
	case flags.Changed("cache-per-key") && f.production.CacheBytesPerKey == 0:
		return errors.New("cache-per-key is 0, expected a positive number")
	case flags.Changed("file-system") && f.production.RealDisk == bench.RealDiskShared:
		return errors.New("--file-system requires --real-disk leader or follower")
	case f.production.RealDisk == bench.RealDiskFollower && f.local.Cluster.NodeCount < 2:
		return fmt.Errorf("--real-disk is follower and --nodes is %d, expected at least 2", f.local.Cluster.NodeCount)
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
	if f.profile == fullSizeProfileName && !flags.Changed("cache-per-key") {
		f.production.CacheBytesPerKey = bench.FullSizeCacheBytesPerKey
	}
	executable, executableErr := os.Executable()
	f.production.EmulatorCommand = []string{executable, "bench", emulatorCommandName}
	f.options.DeletesEvents, f.local.Production = true, &f.production
	return errors.Join(err, executableErr, bench.ValidateProduction(f.options, f.production))
}

// newEmulatorCommand returns the command that --real-disk starts for each disk and each probe.
func newEmulatorCommand() *cobra.Command {
	return &cobra.Command{
		Use: emulatorCommandName + " TASK", Short: "Serve or probe one disk of a benchmark", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return diskemulator.RunProcess(arguments[0]) },
	}
}

func refuseChangedFlags(flags *pflag.FlagSet, requirement string) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s requires %s", flag.Name, requirement)
		}
	})
	return err
}
