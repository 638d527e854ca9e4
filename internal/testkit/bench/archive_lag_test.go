package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArchiveLagOutlastsRestartsAndIgnoresAnIdleTail(t *testing.T) {
	var meter archiveLagMeter
	meter.addStatus(time.Unix(0, 0), 10, 5, true)
	meter.addStatus(time.Unix(2, 0), 20, 5, true)
	meter.addStatus(time.Unix(5, 0), 20, 0, false) // The node has restarted.
	meter.addStatus(time.Unix(7, 0), 21, 20, false)
	require.Equal(t, 7*time.Second, meter.peakLag)
	meter.addStatus(time.Unix(9, 0), 21, 20, false)
	meter.addStatus(time.Unix(60, 0), 21, 20, false)
	require.Equal(t, 7*time.Second, meter.peakLag)
}
