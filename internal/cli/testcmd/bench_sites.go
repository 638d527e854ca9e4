package testcmd

import (
	"errors"
	"time"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// siteFlags holds --sites and the flags that need it.
type siteFlags struct {
	nodeCounts string
	links      []string
	uplinkMbit float64
	options    bench.SiteOptions
	dependent  *pflag.FlagSet
}

func (f *siteFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.nodeCounts, "sites", "", "`COUNTS` of local nodes in the sites a, b and so on, such as 2+2+1; node 1 leads at the start")
	f.dependent = pflag.NewFlagSet("sites", pflag.ContinueOnError)
	f.dependent.SortFlags = false
	f.dependent.StringArrayVar(&f.links, "link", nil,
		"`CONDITIONS` between all sites, such as rtt=10ms,jitter=1ms,loss=0.1%,mbit=150,queue=20ms, or between two, such as a-c:rtt=40ms; repeatable")
	f.dependent.Float64Var(&f.uplinkMbit, "uplink-mbit", 0, "Mbit/s that each site can send to all others together; 0 sets no limit")
	options := &f.options
	f.dependent.StringSliceVar(&options.TerminalSites, "terminal-sites", nil, "`SITES` over whose nodes the terminals are spread (default: all)")
	f.dependent.StringSliceVar(&options.OutageTargets, "outage", nil, "`SITES` or node IDs that fail together, such as a or 5")
	f.dependent.StringVar((*string)(&options.OutageKind), "outage-kind", string(bench.OutagePower),
		"power (silent, and a reboot at the return), kill (connections close at once) or cut (from the other nodes)")
	f.dependent.DurationVar(&options.OutageStart, "outage-start", 5*time.Second, "time from the start of the measurement to the outage")
	f.dependent.DurationVar(&options.OutageDuration, "outage-duration", 0, "time until the failed nodes return; 0 is after the measurement")
	f.dependent.DurationVar(&options.StallDuration, "stall", 0, "time for which all links between sites carry nothing, once per --stall-interval")
	f.dependent.DurationVar(&options.StallInterval, "stall-interval", 3*time.Second, "time between the starts of stalls")
	flags.AddFlagSet(f.dependent)
}

// applyFlags sets local.Sites, and the node count unless the command line has --nodes.
func (f *siteFlags) applyFlags(flags *pflag.FlagSet, local *bench.LocalOptions) (err error) {
	if !flags.Changed("sites") {
		return refuseChangedFlags(f.dependent, "--sites")
	}
	if len(f.options.OutageTargets) == 0 && (flags.Changed("outage-kind") || flags.Changed("outage-start") || flags.Changed("outage-duration")) {
		return errors.New("--outage-kind, --outage-start and --outage-duration require --outage")
	}
	if f.options.StallDuration == 0 && flags.Changed("stall-interval") {
		return errors.New("--stall-interval requires --stall")
	}
	if f.options.Topology, err = sitenet.ParseTopology(f.nodeCounts, f.links); err != nil {
		return err
	}
	f.options.Topology.UplinkMbit, local.Sites = f.uplinkMbit, &f.options
	if !flags.Changed("nodes") {
		local.Cluster.NodeCount = len(f.options.Topology.NodeSites)
	}
	return nil
}
