// Package fleetbench runs many local clusters at once under uneven load and
// faults, checks each of them, and measures what an idle node costs afterwards.
//
// Invariant: a Result exists only if every cluster passed every check.
package fleetbench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

const (
	nodesPerCluster  = 5
	minTerminalCount = 2
	// keysPerTerminal keeps the preload short; state size has its own benchmark.
	keysPerTerminal = 20
	maxClusterCount = 1000
)

// Options describes a run. Start from GetDefaultOptions.
type Options struct {
	ClusterCount int `json:"clusters"`
	// Rate and TerminalCount are totals. Cluster number k gets a share in proportion to 1/k^Skew.
	Rate          int     `json:"rate"`
	TerminalCount int     `json:"terminals"`
	Skew          float64 `json:"skew"`
	// FaultShare of the clusters get a fault every FaultInterval.
	FaultShare    float64       `json:"fault_share"`
	FaultInterval time.Duration `json:"fault_interval_ns"`
	// BatchInterval is passed to every node.
	BatchInterval time.Duration `json:"batch_interval_ns"`

	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Idle follows the load. Its last third is measured.
	Idle time.Duration `json:"idle_ns"`
	Seed uint64        `json:"seed"`

	Binary string `json:"-"`
	// Directory is the parent of a new directory for the run; empty selects os.TempDir.
	Directory string    `json:"-"`
	Progress  io.Writer `json:"-"`
}

// GetDefaultOptions returns a run that fits a laptop.
func GetDefaultOptions() Options {
	return Options{
		ClusterCount: 10, Rate: 1000, TerminalCount: 130, Skew: 1, FaultShare: 0.2, FaultInterval: 5 * time.Second,
		Warmup: 3 * time.Second, Duration: 30 * time.Second, Idle: 30 * time.Second,
	}
}

// Validate reports every option that is out of range, under its flag name.
func (o Options) Validate() error {
	err := errors.Join(
		bench.CheckRange("clusters", o.ClusterCount, 1, maxClusterCount),
		bench.CheckRange("rate", o.Rate, o.ClusterCount, 1_000_000),
		bench.CheckRange("terminals", o.TerminalCount, 1, 100_000),
		bench.CheckRange("skew", o.Skew, 0, 4),
		bench.CheckRange("fault-share", o.FaultShare, 0, 1),
		bench.CheckRange("fault-interval", o.FaultInterval, time.Second, time.Hour),
		bench.CheckRange("warmup", o.Warmup, 0, time.Hour),
		bench.CheckRange("duration", o.Duration, time.Second, time.Hour),
		bench.CheckRange("idle", o.Idle, time.Second, time.Hour),
	)
	if runtime.GOOS != "linux" {
		return errors.Join(err, errors.New("the measurements need Linux"))
	}
	return err
}

// faultKinds are assigned in turn.
var faultKinds = []bench.FaultKind{bench.FaultLeaderPause, bench.FaultLeaderCut, bench.FaultFollowerPause}

// PlanMembers returns the clusters, busiest first, without processes or drivers.
func (o Options) PlanMembers() bench.Group {
	getWeight := func(index int) float64 { return math.Pow(float64(index+1), -o.Skew) }
	var totalWeight, assignedWeight float64
	for index := range o.ClusterCount {
		totalWeight += getWeight(index)
	}
	var group bench.Group
	var assignedRate, faultedCount int
	for index := range o.ClusterCount {
		assignedWeight += getWeight(index)
		options := bench.GetDefaultOptions()
		// Rate 0 would be a closed loop. Rounding the running sum keeps the total exact.
		options.Rate = 1 + int(math.Round(float64(o.Rate-o.ClusterCount)*assignedWeight/totalWeight)) - assignedRate
		assignedRate += options.Rate - 1
		options.TerminalCount = max(minTerminalCount, int(math.Round(float64(o.TerminalCount)*getWeight(index)/totalWeight)))
		options.KeyCount = keysPerTerminal * options.TerminalCount
		options.Warmup, options.Duration, options.Seed = o.Warmup, o.Duration, o.Seed+uint64(index)<<32

		member := &bench.GroupMember{Name: fmt.Sprintf("port-%03d", index+1), Options: options, Fault: bench.FaultNone}
		if float64(faultedCount) < o.FaultShare*float64(index+1)-1e-9 {
			member.Fault = faultKinds[faultedCount%len(faultKinds)]
			faultedCount++
		}
		group = append(group, member)
	}
	return group
}
