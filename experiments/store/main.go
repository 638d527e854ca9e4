// Command store measures ways to keep committed state in Pebble with a snapshot
// per interval of handoffs. It prints process CPU time and bytes written per
// handoff, after verifying the final state.
// journal/13-store-cpu-and-write-amplification.md discusses the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"syscall"
	"time"
)

func main() {
	load := workload{containerCount: 1_000_000}
	parentDirectory := flag.String("data-dir", "", "existing `DIR` on the disk to measure (default: the temporary directory)")
	flag.IntVar(&load.intervalCount, "intervals", 100, "number of snapshot intervals")
	flag.IntVar(&load.intervalHandoffs, "interval-handoffs", 50_000, "handoffs per snapshot interval")
	flag.IntVar(&load.valueBytes, "value-bytes", 128, "size of each value")
	flag.Parse()
	if err := printMeasurements(*parentDirectory, load); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printMeasurements(parentDirectory string, load workload) error {
	if err := load.checkLimits(); err != nil {
		return err
	}
	fmt.Printf("%-34s %8s %10s %10s\n", "strategy", "CPU µs", "written B", "of it blob")
	for _, candidate := range strategies {
		directory, err := os.MkdirTemp(parentDirectory, "store")
		if err != nil {
			return err
		}
		result, err := measureStrategy(candidate, directory, load)
		if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
			return fmt.Errorf("measure %q: %w", candidate.name, err)
		}
		handoffCount := float64(load.intervalCount * load.intervalHandoffs)
		fmt.Printf("%-34s %8.1f %10.0f %10.0f\n", candidate.name, float64(result.cpuTime.Microseconds())/handoffCount,
			float64(result.writtenBytes)/handoffCount, float64(result.blobBytes)/handoffCount)
	}
	return nil
}

// measurement includes generating the writes, which is equal for all strategies.
type measurement struct {
	cpuTime                 time.Duration
	writtenBytes, blobBytes uint64
}

func measureStrategy(candidate strategy, directory string, load workload) (result measurement, err error) {
	state, err := openDatabase(candidate, directory)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()

	startTime, err := getProcessCPUTime()
	if err != nil {
		return result, err
	}
	for interval, writes := range load.iterateIntervals {
		if err := candidate.writeInterval(state, interval, writes); err != nil {
			return result, fmt.Errorf("write interval %d: %w", interval, err)
		}
		state.waitForCompactions()
	}
	endTime, err := getProcessCPUTime()
	if err != nil {
		return result, err
	}
	result.cpuTime = endTime - startTime
	for _, level := range state.Metrics().Levels {
		result.blobBytes += level.BlobBytesFlushed + level.BlobBytesCompacted
		result.writtenBytes += level.TableBytesIngested + level.TableBytesFlushed + level.TableBytesCompacted
	}
	result.writtenBytes += result.blobBytes
	return result, load.verifyState(state.DB)
}

func getProcessCPUTime() (time.Duration, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err
}
