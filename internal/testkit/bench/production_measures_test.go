package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestBusiestDiskFollowsAMovingLoadWithoutTheProbes(t *testing.T) {
	var samples []kernelCounters
	for second, counts := range [][2]uint64{{7, 7}, {1017, 37}, {1027, 3057}} {
		samples = append(samples, kernelCounters{sampleTime: time.Unix(int64(second), 0), disks: []localcluster.DeviceCounters{{ReadCount: counts[0]}, {ReadCount: counts[1]}}})
	}
	require.InDelta(t, (1000+3000)/2, computeBusiestReadRate(samples, []float64{10, 20}), 1e-9)
}

func TestLeaderCostsFollowTheLeadership(t *testing.T) {
	tracker := newMetricsTracker(client.Options{Endpoints: []string{"first", "second"}})
	for _, samples := range [][]metricValues{
		{{leaderMetric: 1, "cpu": 100}, {"cpu": 50}},
		{{leaderMetric: 1, "cpu": 110}, {"cpu": 51}},
		{nil, {leaderMetric: 1, "cpu": 71}},
		{{processStartMetric: 2, "cpu": 3}, {leaderMetric: 1, "cpu": 101}},
	} {
		tracker.addSamples(samples)
	}
	require.EqualValues(t, 10+20+30, tracker.leaderIncreases["cpu"])
	require.EqualValues(t, 10+3, tracker.nodeIncreases[0]["cpu"])
	require.EqualValues(t, 1+20+30, tracker.nodeIncreases[1]["cpu"])
}
