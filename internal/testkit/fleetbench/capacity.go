package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// The estimates are measured values with some slack; journal/decisions/34-fleet.md has them.
const (
	nodeMemoryBytes = 24 << 20
	// rateMemoryBytes is per transaction per second, for all nodes together.
	rateMemoryBytes = 300 << 10
	nodeDiskBytes   = 12 << 20
	// transactionDiskBytes is for all nodes together.
	transactionDiskBytes = 6 << 10
	// nodeThreadCount includes the thread of this process that waits for the node.
	nodeThreadCount = 16
	// A node needs two port reservations and a process handle.
	nodeDescriptorCount = 3
	// A link needs a reservation, a listener and two sockets per stream type.
	linkDescriptorCount = 6

	// A run stops when less than this is left.
	reservedMemoryBytes = 1 << 30
	reservedDiskBytes   = 1 << 30
	watchInterval       = 200 * time.Millisecond
)

// resources are amounts that a run needs, or that the host has left.
type resources struct {
	memoryBytes, diskBytes, threadCount, descriptorCount uint64
}

func estimateResources(group bench.Group) resources {
	needed := resources{memoryBytes: reservedMemoryBytes, diskBytes: reservedDiskBytes}
	for _, member := range group {
		options := member.Options
		needed.memoryBytes += nodesPerCluster*nodeMemoryBytes + uint64(options.Rate)*rateMemoryBytes
		needed.diskBytes += nodesPerCluster*nodeDiskBytes + uint64(float64(options.Rate)*(options.Warmup+options.Duration).Seconds())*transactionDiskBytes
		needed.threadCount += nodesPerCluster * nodeThreadCount
		needed.descriptorCount += nodesPerCluster*nodeDescriptorCount + uint64(options.TerminalCount)
		if member.Fault != bench.FaultNone {
			// During a fault, a terminal may be connected to two nodes.
			needed.descriptorCount += uint64(options.TerminalCount)
		}
		if member.Fault == bench.FaultLeaderCut {
			needed.descriptorCount += nodesPerCluster * (nodesPerCluster - 1) * linkDescriptorCount
		}
	}
	return needed
}

// measureFreeResources includes the limits of the container, if any.
func measureFreeResources(directory string) (resources, error) {
	var descriptors syscall.Rlimit
	memory, memoryErr := mem.VirtualMemory()
	usage, diskErr := disk.Usage(directory)
	if err := errors.Join(memoryErr, diskErr, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)); err != nil {
		return resources{}, fmt.Errorf("measure the free memory and the free space in %s: %w", directory, err)
	}
	// The fourth field of loadavg is "runnable/existing" threads.
	existingThreadCount := readNumber("/proc/loadavg", "/", 0)
	threadLimit := min(readNumber("/proc/sys/kernel/pid_max", "", math.MaxUint64), readNumber("/proc/sys/kernel/threads-max", "", math.MaxUint64))
	return resources{
		memoryBytes:     min(memory.Available, getControlGroupRemainder("memory.max", "memory.stat", "anon ")),
		diskBytes:       usage.Free,
		threadCount:     min(threadLimit-min(existingThreadCount, threadLimit), getControlGroupRemainder("pids.max", "pids.current", "")),
		descriptorCount: descriptors.Cur,
	}, nil
}

func getControlGroupRemainder(limitFile, usageFile, usageLabel string) uint64 {
	limit := readNumber("/sys/fs/cgroup/"+limitFile, "", math.MaxUint64)
	return limit - min(readNumber("/sys/fs/cgroup/"+usageFile, usageLabel, 0), limit)
}

// readNumber returns the number after the first label in a file, or fallback.
func readNumber(path, label string, fallback uint64) uint64 {
	content, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(content), label)
	if fields := strings.Fields(rest); len(fields) > 0 {
		if number, err := strconv.ParseUint(fields[0], 10, 64); err == nil {
			return number
		}
	}
	return fallback
}

// checkFits names every resource of which free has less than r.
func (r resources) checkFits(free resources) error {
	var shortages []string
	addShortage := func(name string, needed, free uint64, format func(uint64) string) {
		if needed > free {
			shortages = append(shortages, fmt.Sprintf("%s: %s needed, %s available", name, format(needed), format(free)))
		}
	}
	formatCount := func(count uint64) string { return strconv.FormatUint(count, 10) }
	addShortage("memory", r.memoryBytes, free.memoryBytes, humanize.Bytes)
	addShortage("disk", r.diskBytes, free.diskBytes, humanize.Bytes)
	addShortage("threads (kernel.pid_max)", r.threadCount, free.threadCount, formatCount)
	addShortage("descriptors (ulimit -Hn)", r.descriptorCount, free.descriptorCount, formatCount)
	if len(shortages) > 0 {
		return fmt.Errorf("%w: %s", ErrHostTooSmall, strings.Join(shortages, "; "))
	}
	return nil
}

// ErrHostTooSmall reports a run that was refused or stopped to protect the host.
var ErrHostTooSmall = errors.New("the run does not fit this host")

// watchResources returns the lowest free amounts when ctx ends, or an error
// as soon as the host is about to run out.
func watchResources(ctx context.Context, measure func() (resources, error), lowest resources) (resources, error) {
	reserve := resources{memoryBytes: reservedMemoryBytes, diskBytes: reservedDiskBytes, threadCount: min(1000, lowest.threadCount/10)}
	// Many nodes can allocate a lot between two samples.
	reserve.memoryBytes = max(reserve.memoryBytes, lowest.memoryBytes/20)
	for timing.SleepContext(ctx, watchInterval) {
		free, err := measure()
		if err == nil {
			err = reserve.checkFits(free)
		}
		if err != nil {
			return lowest, fmt.Errorf("stopped at the reserve: %w", err)
		}
		lowest.memoryBytes, lowest.diskBytes = min(lowest.memoryBytes, free.memoryBytes), min(lowest.diskBytes, free.diskBytes)
		lowest.threadCount = min(lowest.threadCount, free.threadCount)
	}
	return lowest, nil
}
