package timing

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesUpToItsLimitWithoutOverflow(t *testing.T) {
	for retryCount, expectedSeconds := range map[int]int{-1: 2, 0: 2, 1: 4, 3: 16, 4: 30, 33: 30, 64: 30, math.MaxInt: 30} {
		require.Equal(t, time.Duration(expectedSeconds)*time.Second, ComputeBackoff(2*time.Second, 30*time.Second, retryCount), "retryCount=%d", retryCount)
	}
}
