package host

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStealMeterComparesStealTimeWithBusyTime(t *testing.T) {
	var meter stealMeter
	total := procfs.CPUStat{User: 1000, Steal: 900}
	require.Zero(t, meter.addSample(total), "the time since boot is no sample")
	require.Zero(t, meter.addSample(total), "no CPU time was requested")

	total.User, total.System, total.Steal, total.Idle = total.User+4, 2, total.Steal+2, 8
	require.Equal(t, 75, meter.addSample(total))
	total.User += 4
	require.Equal(t, 88, meter.addSample(total))

	// The steal counter can decrease after a live migration.
	total.User, total.Steal = total.User+46, 0
	require.Equal(t, 99, meter.addSample(total))
}
