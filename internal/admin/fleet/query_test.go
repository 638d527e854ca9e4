package fleet

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClustersStartInRoundsThatAHungOneProlongsOnlyBriefly(t *testing.T) {
	roundSize := startingClustersPerProcessor * runtime.GOMAXPROCS(0)
	for _, queryDuration := range []time.Duration{time.Millisecond, DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			delays := visitClusters(make([]Cluster, roundSize+1), roundSize+1, func(Cluster) time.Duration {
				defer time.Sleep(queryDuration)
				return time.Since(startTime)
			})
			slices.Sort(delays)
			require.Equal(t, append(make([]time.Duration, roundSize), min(queryDuration, maxStartDuration)), delays)
		})
	}
}
