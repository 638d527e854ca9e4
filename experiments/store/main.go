// Command store measures ways to keep committed state in Pebble with a snapshot
// per interval of handoffs. It prints process CPU time and bytes written per
// handoff, after verifying the final state. journal/decisions/13 and journal/decisions/30 discuss the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"time"
)

func main() {
	load := workload{}
	parentDirectory := flag.String("data-dir", "", "existing `DIR` on the disk to measure (default: the temporary directory)")
	flag.IntVar(&load.intervalCount, "intervals", 100, "number of snapshot intervals")
	flag.IntVar(&load.intervalHandoffs, "interval-handoffs", 50_000, "handoffs per snapshot interval")
	flag.IntVar(&load.valueBytes, "value-bytes", 128, "size of each value")
	flag.Uint64Var(&load.containerCount, "containers", 1_000_000, "number of containers")
	flag.BoolVar(&load.isPreloaded, "preload", false, "load all containers first, spread both keys of a handoff uniformly over them, and measure the second half")
	flag.Int64Var(&load.sizeDivisor, "size-divisor", 1, "divide the sizes of tables and levels, to model a store that many times larger")
	nameFilter := flag.String("strategy", "", "run only the strategies whose name contains `TEXT`")
	flag.Parse()
	if err := printMeasurements(*parentDirectory, *nameFilter, load); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printMeasurements(parentDirectory, nameFilter string, load workload) error {
	if err := load.checkLimits(); err != nil {
		return err
	}
	fmt.Printf("%-36s %8s %10s %10s %8s %10s\n", "strategy", "CPU µs", "written B", "of it blob", "disk MB", "reads/get")
	for _, candidate := range strategies {
		if !strings.Contains(candidate.name, nameFilter) {
			continue
		}
		directory, err := os.MkdirTemp(parentDirectory, "store")
		if err != nil {
			return err
		}
		result, err := measureStrategy(candidate, directory, load)
		if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
			return fmt.Errorf("measure %q: %w", candidate.name, err)
		}
		handoffCount := float64(load.getMeasuredIntervalCount() * load.intervalHandoffs)
		fmt.Printf("%-36s %8.1f %10.0f %10.0f %8d %10.2f\n", candidate.name, float64(result.cpuTime.Microseconds())/handoffCount,
			float64(result.writtenBytes)/handoffCount, float64(result.blobBytes)/handoffCount, result.diskBytes/1e6, result.readsPerGet)
	}
	return nil
}

// measurement includes generating the writes, which is equal for all strategies.
type measurement struct {
	cpuTime                 time.Duration
	writtenBytes, blobBytes uint64
	diskBytes               uint64
	readsPerGet             float64
}

func measureStrategy(candidate strategy, directory string, load workload) (result measurement, err error) {
	state, err := openDatabase(candidate, directory, load.sizeDivisor)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()

	var start measurement
	for interval, writes := range load.iterateIntervals {
		if interval == load.getPreloadIntervalCount()+load.intervalCount-load.getMeasuredIntervalCount() {
			if start, err = measureTotals(state); err != nil {
				return result, err
			}
		}
		if err := candidate.writeInterval(state, interval, writes); err != nil {
			return result, fmt.Errorf("write interval %d: %w", interval, err)
		}
		state.waitForCompactions()
	}
	if result, err = measureTotals(state); err != nil {
		return result, err
	}
	result.cpuTime, result.writtenBytes, result.blobBytes = result.cpuTime-start.cpuTime, result.writtenBytes-start.writtenBytes, result.blobBytes-start.blobBytes
	if load.isPreloaded {
		if result.readsPerGet, err = measureReadsPerGet(state, load); err != nil {
			return result, err
		}
	}
	return result, load.verifyState(state.DB)
}

func measureTotals(state *database) (totals measurement, err error) {
	metrics := state.Metrics()
	for _, level := range metrics.Levels {
		totals.blobBytes += level.BlobBytesFlushed + level.BlobBytesCompacted
		totals.writtenBytes += level.TableBytesIngested + level.TableBytesFlushed + level.TableBytesCompacted
	}
	totals.writtenBytes += totals.blobBytes
	totals.diskBytes = metrics.DiskSpaceUsage()
	totals.cpuTime, err = getProcessCPUTime()
	return totals, err
}

// measureReadsPerGet counts the file reads that miss a warm block cache.
func measureReadsPerGet(state *database, load workload) (float64, error) {
	for state.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	getCount := min(load.containerCount, 200_000)
	for index := range 2 * getCount {
		if index == getCount {
			state.readCount.Store(0)
		}
		_, closer, err := state.Get([]byte(load.formatPreloadedKey(rand.Uint64N(load.containerCount))))
		if err == nil {
			err = closer.Close()
		}
		if err != nil {
			return 0, fmt.Errorf("get a container: %w", err)
		}
	}
	return float64(state.readCount.Load()) / float64(getCount), nil
}

func getProcessCPUTime() (time.Duration, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err
}
