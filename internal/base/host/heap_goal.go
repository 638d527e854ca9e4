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
	// A limit above largeLimitBytes is for a cache without pointers, whose size adds almost nothing to the cost of a collection.
	largeLimitBytes = 2 << 30
)

func chooseGCPercent(current int, liveBytes, limitBytes uint64) int {
	limit, live := float64(limitBytes), float64(max(liveBytes, 1))
	fitting, lowest, step := maxGoalPercent*limit/live-100, minGCPercent, gcPercentStep
	if scale := largeLimitBytes / limit; scale < 1 && fitting < minGCPercent {
		// The distance to the limit, and the least growth between two cycles, stay those of largeLimitBytes.
		fitting = min((100-(100-maxGoalPercent)*scale)*limit/live-100, minGCPercent)
		lowest, step = max(int(minGCPercent*scale), 1), max(int(gcPercentStep*scale), 1)
	}
	if fitting >= float64(current) && fitting < float64(current+2*step) {
		return current
	}
	return max(int(min(fitting, serverGCPercent))/step*step, lowest)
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
