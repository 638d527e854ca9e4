package bench

import (
	"context"
	"sync"
	"time"

	"hubbard.example/ledgerkv/client"
)

const (
	processStartMetric = "process_start_time_seconds"
	leaderMetric       = "ledgerkv_leader"
)

// metricsTracker sums the increases of the nodes' counters since its first sample, across restarts.
// What a process counts after its last sample is lost, so a sample precedes each fault.
type metricsTracker struct {
	cluster client.Options

	mutex sync.Mutex
	// latest holds each node's last answer.
	latest    []metricValues
	increases metricValues
	// nodeIncreases divides increases by node. leaderIncreases has the part from intervals that a node ended as the leader.
	nodeIncreases   []metricValues
	leaderIncreases metricValues
}

func newMetricsTracker(cluster client.Options) *metricsTracker {
	tracker := &metricsTracker{cluster: cluster, latest: make([]metricValues, len(cluster.Endpoints)), increases: metricValues{}, leaderIncreases: metricValues{}}
	for range cluster.Endpoints {
		tracker.nodeIncreases = append(tracker.nodeIncreases, metricValues{})
	}
	return tracker
}

// getLatest returns the last answer of a node, or nil. The caller must not change it.
func (t *metricsTracker) getLatest(nodeIndex int) metricValues {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest[nodeIndex]
}

// sampleNodes returns the highest value of each metric among the nodes' last answers.
func (t *metricsTracker) sampleNodes(ctx context.Context) metricValues {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addSamples(scrapeNodes(ctx, t.cluster))
}

// measureIncreases returns the increases of the nodes' counters from windowStart to windowEnd.
func measureIncreases(ctx context.Context, cluster client.Options, windowStart, windowEnd time.Time) metricValues {
	tracker := newMetricsTracker(cluster)
	for due := windowStart; due.Before(windowEnd) && sleepUntil(ctx, due); due = due.Add(metricsInterval) {
		tracker.sampleNodes(ctx)
	}
	sleepUntil(ctx, windowEnd)
	tracker.sampleNodes(ctx)
	return tracker.increases
}

func (t *metricsTracker) addSamples(samples []metricValues) (highest metricValues) {
	highest = metricValues{}
	for index, values := range samples {
		if previous := t.latest[index]; previous != nil {
			isSameProcess := values[processStartMetric] == previous[processStartMetric]
			for name, value := range values {
				// A process that reopens its replica also resets the store's counters.
				if isSameProcess && value >= previous[name] {
					value -= previous[name]
				}
				t.increases[name] += value
				t.nodeIncreases[index][name] += value
				t.leaderIncreases[name] += value * values[leaderMetric]
			}
		}
		if len(values) > 0 {
			t.latest[index] = values
		}
		for name, value := range t.latest[index] {
			highest[name] = max(highest[name], value)
		}
	}
	return highest
}
