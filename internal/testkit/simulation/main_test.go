package simulation

import (
	"runtime/debug"
	"testing"
)

// The parallel simulations keep their disks in memory. On 32 cores, the default goal of the collector doubles that to over 60 GB.
func TestMain(m *testing.M) {
	debug.SetGCPercent(60)
	m.Run()
}
