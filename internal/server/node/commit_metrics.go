package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/replication/lookup"
)

// commitMetrics holds the time in each step of a commit.
type commitMetrics struct {
	*prometheus.HistogramVec
	steps   [stage.StepCount]prometheus.Observer
	lookups lookup.Counters
}

func newCommitMetrics() *commitMetrics {
	m := &commitMetrics{HistogramVec: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "ledgerkv", Name: "commit_stage_seconds", Help: "Time in each stage of a commit, per message, batch or sync.",
		Buckets: []float64{0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1},
	}, []string{"stage"})}
	for step := range stage.StepCount {
		m.steps[step] = m.WithLabelValues(step.String())
	}
	return m
}

func (m *commitMetrics) recordStep(step stage.Step, duration time.Duration) {
	m.steps[step].Observe(duration.Seconds())
}

func (m *commitMetrics) listLookupCollectors() (collectors []prometheus.Collector) {
	for outcome := range lookup.OutcomeCount {
		collectors = append(collectors, prometheus.NewCounterFunc(prometheus.CounterOpts{
			Namespace: "ledgerkv", Name: "entry_lookups_total", ConstLabels: prometheus.Labels{"outcome": outcome.String()},
			Help: "Requests whose keys this node has read or skipped as an entry node, and those whose findings it has accepted or rejected as the leader.",
		}, func() float64 { return float64(m.lookups[outcome].Load()) }))
	}
	return collectors
}

func (n *Node) recordStep(step stage.Step, duration time.Duration) {
	if n.commitMetrics.recordStep(step, duration); step == stage.StepWALSync {
		n.disk.Governor.RecordSync(duration)
	}
}
