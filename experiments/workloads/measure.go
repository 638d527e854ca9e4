package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// load is a closed loop that ends after count calls or after duration, whichever is set and comes first.
type load struct {
	workerCount, count int
	duration           time.Duration
}

// measureLoad prints one line. operation receives consecutive indexes from 0.
func (c *cluster) measureLoad(name string, l load, operation func(index int) error) {
	var (
		mutex      sync.Mutex
		latencies  []time.Duration
		errorCount int
		lastError  error
		nextIndex  atomic.Int64
		workers    sync.WaitGroup
	)
	term, start := c.getTerm(), time.Now()
	for range max(l.workerCount, 1) {
		workers.Go(func() {
			for time.Since(start) < cmp.Or(l.duration, math.MaxInt64) {
				index := int(nextIndex.Add(1) - 1)
				if index >= cmp.Or(l.count, math.MaxInt) {
					return
				}
				callStart := time.Now()
				err := operation(index)
				latency := time.Since(callStart)
				mutex.Lock()
				if latencies = append(latencies, latency); err != nil {
					errorCount, lastError = errorCount+1, err
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	elapsed := time.Since(start)
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000 }
	line := fmt.Sprintf("%-44s %.2f s", name, elapsed.Seconds())
	if len(latencies) > 1 {
		line += fmt.Sprintf(", %d calls, %.0f/s, p50 %.2f p99 %.1f max %.0f ms", len(latencies),
			float64(len(latencies))/elapsed.Seconds(), getPercentile(50), getPercentile(99), getPercentile(100))
	}
	line += fmt.Sprintf(", %d MiB", c.takePeakMemory())
	if lastTerm := c.getTerm(); lastTerm != term {
		line += fmt.Sprintf(", TERM %d to %d", term, lastTerm)
	}
	if errorCount > 0 {
		line += fmt.Sprintf(", %d ERRORS, last: %.300v", errorCount, lastError)
	}
	log.Print(line)
}

func (c *cluster) measureOnce(name string, operation func() error) {
	c.measureLoad(name, load{count: 1}, func(int) error { return operation() })
}

func (c *cluster) measureCommand(name string, arguments ...string) {
	c.measureOnce("CLI "+name, func() error { return c.runCommand(arguments...) })
}

func checkCount(actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("count is %d, expected %d", actual, expected)
	}
	return nil
}

// discardResult returns the error of a call.
func discardResult[Result any](_ Result, err error) error { return err }
