// Package host adapts a process and its file I/O to the operating system, for
// latency. Nothing here affects results; journal/17-commit-latency.md has what
// each measure gains.
package host

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// serverProcessorCount carries a saturated leader. More processors mostly
	// add threads that spin or collect garbage, and delay those with work.
	serverProcessorCount = 8
	serverGCPercent      = 200
)

// TuneServer sets up the runtime for a node whose Go heap should stay within
// heapBudgetBytes. GOMAXPROCS, GOGC and GOMEMLIMIT override it.
func TuneServer(heapBudgetBytes int64) {
	LimitProcessors(serverProcessorCount)
	go GrowDescriptorTable()
	adviseHugePages(heapBudgetBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(serverGCPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBudgetBytes)
	}
}

// LimitProcessors lowers GOMAXPROCS to count, unless the environment sets it.
func LimitProcessors(count int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > count {
		runtime.GOMAXPROCS(count)
	}
}
