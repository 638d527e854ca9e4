package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// OutageKind names how the nodes of an outage fail.
type OutageKind string

// The outage kinds.
const (
	// OutagePower silences the nodes without closing a connection. They return as after a reboot.
	OutagePower OutageKind = "power"
	// OutageKill is SIGKILL, which closes the nodes' connections at once.
	OutageKill OutageKind = "kill"
	// OutageCut cuts the nodes off from the other nodes. They keep running, and terminals still reach them.
	OutageCut OutageKind = "cut"
)

// SiteOptions describes a run across sites. Node 1 leads at its start.
type SiteOptions struct {
	Topology *sitenet.Topology
	// TerminalSites names the sites that have terminals. Empty selects all.
	TerminalSites []string
	// OutageTargets holds names of sites and IDs of nodes, which fail together OutageStart into the measurement.
	OutageTargets []string
	OutageKind    OutageKind
	// With an OutageDuration of 0, the nodes return only for the checks.
	OutageStart, OutageDuration time.Duration
	// StallDuration, unless 0, stalls every link between sites once per StallInterval.
	StallDuration, StallInterval time.Duration
}

// ValidateSites reports every element of Sites that is out of range or that conflicts with another option, under its flag name.
func (o LocalOptions) ValidateSites(options Options) error {
	if o.Sites == nil {
		return nil
	}
	return o.Sites.validateOptions(options, o)
}

func (o SiteOptions) validateOptions(options Options, local LocalOptions) error {
	_, terminalErr := o.listHomeNodes()
	lostIDs, outageErr := o.listLostNodes()
	err := errors.Join(terminalErr, outageErr,
		checkChoice("outage-kind", o.OutageKind, []OutageKind{OutagePower, OutageKill, OutageCut}),
		CheckRange("stall-interval", o.StallInterval, minFaultInterval, maxDuration),
		CheckRange("stall", o.StallDuration, 0, o.StallInterval-1),
	)
	if o.Topology.UplinkMbit != 0 {
		err = errors.Join(err, CheckRange("uplink-mbit", o.Topology.UplinkMbit, sitenet.MinMbit, sitenet.MaxMbit))
	}
	nodeCount := len(o.Topology.NodeSites)
	switch {
	case err != nil:
		return err
	case local.Cluster.NodeCount != nodeCount:
		return fmt.Errorf("nodes is %d, expected the %d of --sites", local.Cluster.NodeCount, nodeCount)
	case local.Production != nil || options.Workload == WorkloadHandoffStream:
		return fmt.Errorf("--sites supports neither --profile nor workload %s", WorkloadHandoffStream)
	case len(lostIDs) == 0:
		return nil
	case local.Fault != FaultNone:
		return fmt.Errorf("fault is %s, expected %s with --outage", local.Fault, FaultNone)
	case 2*len(lostIDs) >= nodeCount:
		return fmt.Errorf("outage has %d of %d nodes, expected a minority", len(lostIDs), nodeCount)
	case o.OutageStart < 0 || o.OutageDuration < 0 || o.OutageDuration >= options.Duration-o.OutageStart:
		return fmt.Errorf("outage-start is %s and outage-duration is %s, expected both to be nonnegative and their sum to be below the duration of %s",
			o.OutageStart, o.OutageDuration, options.Duration)
	}
	return nil
}

// cutsInsideSite reports whether the outage cuts links that otherwise need no proxy.
func (o SiteOptions) cutsInsideSite() bool {
	lostIDs, _ := o.listLostNodes()
	return o.OutageKind == OutageCut && slices.ContainsFunc(lostIDs, func(lostID ledger.NodeID) bool {
		return slices.ContainsFunc(o.Topology.ListNodes(o.Topology.GetSite(lostID)), func(id ledger.NodeID) bool { return !slices.Contains(lostIDs, id) })
	})
}

// listHomeNodes returns the nodes over which the terminals are spread evenly.
func (o SiteOptions) listHomeNodes() (ids []ledger.NodeID, err error) {
	for _, name := range o.TerminalSites {
		site, err := o.Topology.ParseSite(name)
		if err != nil {
			return nil, fmt.Errorf("terminal-sites: %w", err)
		}
		ids = append(ids, o.Topology.ListNodes(site)...)
	}
	for index := 0; len(o.TerminalSites) == 0 && index < len(o.Topology.NodeSites); index++ {
		ids = append(ids, ledger.NodeID(index+1))
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (o SiteOptions) listLostNodes() (ids []ledger.NodeID, err error) {
	for _, target := range o.OutageTargets {
		if site, err := o.Topology.ParseSite(target); err == nil {
			ids = append(ids, o.Topology.ListNodes(site)...)
		} else if id, err := strconv.Atoi(target); err == nil && id >= 1 && id <= len(o.Topology.NodeSites) {
			ids = append(ids, ledger.NodeID(id))
		} else {
			return nil, fmt.Errorf("outage is %.16q, expected a site from a to %s or a node from 1 to %d",
				target, sitenet.Site(o.Topology.GetSiteCount()-1), len(o.Topology.NodeSites))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}
