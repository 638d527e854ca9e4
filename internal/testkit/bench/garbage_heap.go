package bench

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/shirou/gopsutil/v4/mem"

	"hubbard.example/ledgerkv/internal/base/host"
)

const (
	// garbageBytesPerRate is what the production profile allocates in about 45 s, per handoff a second.
	garbageBytesPerRate = 200 << 10
	// The garbage may take one part in maxGarbageDivisor of the host's memory.
	maxGarbageDivisor = 16
)

// reserveGarbageHeap makes collections rare for as long as the caller keeps ballast, and maps the heap that will fill
// between them. A collection delays the sends for about 50 ms, so one every few seconds would decide their p99.
func reserveGarbageHeap(rate int) (ballast []byte) {
	memory, err := mem.VirtualMemory()
	if err != nil || os.Getenv("GOGC") != "" {
		return nil
	}
	garbageBytes := min(int64(rate)*garbageBytesPerRate, int64(memory.Total/maxGarbageDivisor))
	percent := debug.SetGCPercent(-1)
	if debug.SetGCPercent(percent); percent <= 0 {
		return nil
	}
	ballast = make([]byte, garbageBytes*100/int64(max(percent, 100)))
	runtime.GC()
	host.MapHeap()
	return ballast
}
