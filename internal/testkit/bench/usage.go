package bench

import (
	"context"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const usageSampleInterval = 500 * time.Millisecond

// Usage is the resource use of a store so far. Zero means not available.
type Usage struct {
	// CPUTime is that of all nodes together.
	CPUTime time.Duration
	// PeakResidentBytes is that of the largest node.
	PeakResidentBytes uint64
	// DiskWriteBytes counts every write to the nodes' device.
	DiskWriteBytes uint64
}

func (u *Usage) addNode(node localcluster.Usage) {
	u.CPUTime += node.CPUTime
	u.PeakResidentBytes = max(u.PeakResidentBytes, node.PeakResidentBytes)
}

// windowUsage is the resource use within the measured window.
type windowUsage struct {
	nodes            Usage
	generatorCPUTime time.Duration
	// stolenFraction is the part of all processors' time for which a hypervisor did not run them.
	stolenFraction float64
}

// readStolenSeconds returns the steal time of an average processor since the boot, or 0 where the system does not report it.
func readStolenSeconds() float64 {
	processors, _ := cpu.Times(true)
	var total float64
	for _, processor := range processors {
		total += processor.Steal
	}
	return total / float64(max(len(processors), 1))
}

// measureUsage samples at each interval of the window, to observe memory peaks and restarts.
func measureUsage(ctx context.Context, interval time.Duration, getUsage func(context.Context) (Usage, error), windowStart, windowEnd time.Time) (windowUsage, error) {
	var first, last windowUsage
	var firstStolenSeconds float64
	for due := windowStart; sleepUntil(ctx, due); due = due.Add(min(interval, windowEnd.Sub(due))) {
		var rusage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &rusage)
		last.generatorCPUTime = time.Duration(rusage.Utime.Nano() + rusage.Stime.Nano())
		if err == nil && getUsage != nil {
			last.nodes, err = getUsage(ctx)
		}
		if err != nil {
			return windowUsage{}, err
		}
		if due.Equal(windowStart) {
			first, firstStolenSeconds = last, readStolenSeconds()
		} else if due.Equal(windowEnd) {
			last.stolenFraction = (readStolenSeconds() - firstStolenSeconds) / windowEnd.Sub(windowStart).Seconds()
			break
		}
	}
	if first.nodes.CPUTime == 0 {
		last.nodes = Usage{} // Without a first sample, the totals include the preload.
	}
	last.generatorCPUTime -= first.generatorCPUTime
	last.nodes.CPUTime -= first.nodes.CPUTime
	last.nodes.DiskWriteBytes -= first.nodes.DiskWriteBytes
	return last, nil
}

// newClusterUsageSource also fails once a node has exited unexpectedly.
func newClusterUsageSource(cluster *localcluster.Cluster) func(context.Context) (Usage, error) {
	return func(context.Context) (total Usage, err error) {
		for _, node := range cluster.Nodes {
			total.addNode(node.GetUsage())
		}
		total.DiskWriteBytes = cluster.GetDeviceWriteBytes()
		return total, cluster.CheckExits()
	}
}
