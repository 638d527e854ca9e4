package host

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	serverGCPercent = 200
	// Below minGCPercent the memory limit decides alone.
	minGCPercent = 60
	// A change stops all threads, so it is a multiple of gcPercentStep.
	gcPercentStep = 20
	// Near its limit the runtime returns pages in every cycle, and the loop would wait to map them again.
	maxGoalPercent = 76
)

func chooseGCPercent(current int, liveBytes, limitBytes uint64) int {
	fitting := maxGoalPercent*float64(limitBytes)/float64(max(liveBytes, 1)) - 100
	if fitting >= float64(current) && fitting < float64(current+2*gcPercentStep) {
		return current
	}
	return int(min(max(fitting, minGCPercent), serverGCPercent)) / gcPercentStep * gcPercentStep
}

// limitHeapGoal keeps the collector's goal below the memory limit, unless the environment sets GOGC.
func limitHeapGoal() {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	current := int(samples[0].Value.Uint64())
	if next := chooseGCPercent(current, samples[1].Value.Uint64(), samples[2].Value.Uint64()); next != current && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(next)
	}
}
