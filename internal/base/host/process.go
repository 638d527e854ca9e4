// Package host adapts a process and its file I/O to the operating system, for
// latency under load and a small footprint without. Nothing here affects
// results; journal/decisions/17-commit-latency.md and journal/decisions/34-fleet.md have what each
// measure gains.
package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
)

const (
	// serverProcessorCount carries a saturated leader. More processors mostly
	// add threads that spin or collect garbage, and delay those with work.
	serverProcessorCount  = 8
	minBusyProcessorCount = 6
	serverTimeSlice       = 300 * time.Microsecond
)

// TuneServer sets up the runtime for a node whose Go heap should stay within
// heapBudgetBytes. GOMAXPROCS, GOGC and GOMEMLIMIT override it. It must precede
// every lock and listener.
func TuneServer(heapBudgetBytes int64) {
	shortenTimeSlices(serverTimeSlice)
	startSocketHolder()
	LimitProcessors(serverProcessorCount)
	g := &governor{}
	if os.Getenv("GOMAXPROCS") == "" {
		g.busyProcessorCount = runtime.GOMAXPROCS(0)
	}
	g.applyMode()
	// The table of a heap profile takes 1.4 MB, so sampling starts with the first request for one.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
	go GrowDescriptorTable()
	adviseHugePages(heapBudgetBytes)
	g.classifier.last = takeCPUSample()
	serverGovernor.Store(g)
	go watchProcess()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(serverGCPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		limitMemory(heapBudgetBytes)
	}
}

// LimitProcessors lowers GOMAXPROCS to count, unless the environment sets it.
func LimitProcessors(count int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > count {
		runtime.GOMAXPROCS(count)
	}
}
