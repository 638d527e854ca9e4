// Command fencing measures three ways to fence speculative apply against
// rollback: a lock per entry, a lock per batch and a single owner. It prints
// Markdown tables; journal/decisions/14-fencing-cost.md discusses them.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const entryCount = 100_000

var batchSizes = []int{1, 50, 500, 5000}

// measurement accumulates the runs of one strategy in one scenario.
type measurement struct {
	entryRates, lookupRates []float64
	rollbackLatencies       []time.Duration
}

func main() {
	duration := flag.Duration("duration", 500*time.Millisecond, "length of one run")
	runCount := flag.Int("runs", 3, "runs of each strategy in each scenario")
	flag.Parse()
	if *duration < 10*rollbackInterval || *runCount < 1 || flag.NArg() > 0 {
		fmt.Fprintf(os.Stderr, "duration is %s, runs is %d and arguments are %q; expected at least %s, at least 1 and none\n",
			*duration, *runCount, flag.Args(), 10*rollbackInterval)
		os.Exit(2)
	}
	entries := generateEntries(entryCount)
	var throughputRows, lookupRows, rollbackRows []string
	for _, load := range []scenario{{}, {hasReaders: true}, {hasRollbacks: true}, {hasReaders: true, hasRollbacks: true}} {
		for _, load.batchSize = range batchSizes {
			results := load.measureStrategies(entries, *duration, *runCount)
			throughputRows = append(throughputRows, load.formatRow(results, func(m measurement) string { return formatRates(m.entryRates) }))
			if load.hasReaders && !load.hasRollbacks {
				lookupRows = append(lookupRows, load.formatRow(results, func(m measurement) string { return formatRates(m.lookupRates) }))
			}
			if load.hasRollbacks {
				rollbackRows = append(rollbackRows, load.formatRow(results, measurement.formatLatencies))
			}
		}
	}
	printTable("Thousands of lookups per second: median (range)", lookupRows)
	printTable("Rollback latency in µs: p50 / p99", rollbackRows)
	printTable("Thousands of entries per second: median (range)", throughputRows)
}

// measureStrategies alternates the strategies, so that other load affects them alike.
func (c scenario) measureStrategies(entries []entry, duration time.Duration, runCount int) []measurement {
	results := make([]measurement, len(strategies))
	for range runCount {
		for index, candidate := range strategies {
			runtime.GC()
			layer, startTime := newState(), time.Now()
			var appliedCount, lookupCount int
			var elapsed time.Duration
			fencing := candidate.start(layer)
			latencies := c.runLoad(fencing, entries, func(*state, ledger.Version) {}, func() {
				time.Sleep(duration)
				// The counts are sampled under load, so that draining a queue is not measured.
				sampled := make(chan struct{})
				fencing.submitLookup(lookup{entries: entries[:1], onResult: func(s *state, _ ledger.Version) {
					appliedCount, lookupCount, elapsed = s.appliedCount, s.lookupCount, time.Since(startTime)
					close(sampled)
				}})
				<-sampled
				fencing.rollBack() // It makes the queued batches stale.
			})
			result := &results[index]
			result.entryRates = append(result.entryRates, float64(appliedCount)/elapsed.Seconds())
			result.lookupRates = append(result.lookupRates, float64(lookupCount)/elapsed.Seconds())
			result.rollbackLatencies = append(result.rollbackLatencies, latencies...)
		}
	}
	return results
}

func formatRates(rates []float64) string {
	slices.Sort(rates)
	return fmt.Sprintf("%.0f (%.0f-%.0f)", rates[len(rates)/2]/1000, rates[0]/1000, rates[len(rates)-1]/1000)
}

func (m measurement) formatLatencies() string {
	latencies := slices.Sorted(slices.Values(m.rollbackLatencies))
	return fmt.Sprintf("%d / %d", latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds())
}

func (c scenario) formatRow(results []measurement, formatCell func(measurement) string) string {
	names := map[bool]string{false: "no", true: "yes"}
	cells := []string{names[c.hasReaders], names[c.hasRollbacks], strconv.Itoa(c.batchSize)}
	for _, result := range results {
		cells = append(cells, formatCell(result))
	}
	return joinCells(cells)
}

func joinCells(cells []string) string {
	return "| " + strings.Join(cells, " | ") + " |"
}

func printTable(title string, rows []string) {
	header := []string{"readers", "rollbacks", "batch"}
	for _, candidate := range strategies {
		header = append(header, candidate.name)
	}
	fmt.Printf("%s\n\n%s\n|%s\n%s\n\n", title, joinCells(header), strings.Repeat("---|", len(header)), strings.Join(rows, "\n"))
}
