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

func TestHeapGoalStaysBelowTheLimitBesideALargeCache(t *testing.T) {
	const limitBytes = 24 << 30
	percent := serverGCPercent
	for liveBytes := uint64(100 << 20); liveBytes <= 22<<30; liveBytes += 100 << 20 {
		percent = chooseGCPercent(percent, liveBytes, limitBytes)
		growthBytes := liveBytes * uint64(percent) / 100
		require.Less(t, liveBytes+growthBytes, uint64(limitBytes-400<<20), "live_bytes=%d", liveBytes)
		require.GreaterOrEqual(t, growthBytes, min(2*liveBytes, 1<<30), "live_bytes=%d", liveBytes)
	}
}
