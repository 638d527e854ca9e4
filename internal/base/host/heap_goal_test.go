package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalStaysBelowTheLimitAndChangesRarely(t *testing.T) {
	const limitBytes = 2000
	percent := serverGCPercent
	for _, step := range []struct {
		liveBytes uint64
		expected  int
	}{{0, 200}, {500, 200}, {530, 180}, {490, 180}, {800, 80}, {3000, minGCPercent}, {100, 200}} {
		percent = chooseGCPercent(percent, step.liveBytes, limitBytes)
		require.Equal(t, step.expected, percent, "live_bytes=%d", step.liveBytes)
	}
}
