package health

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

// The values of the label "kind".
const (
	KindCatchUp  = "catch_up"
	KindChunk    = "chunk"
	KindSnapshot = "snapshot"
	KindStore    = "store"
	KindWAL      = "wal"
	// KindStateHash counts the rows that are read for the voters' hashes, and the agreements with a majority.
	KindStateHash = "state_hash"
)

// ScrubKinds are the passes that a node makes over its own files.
var ScrubKinds = []string{KindChunk, KindSnapshot, KindStore}

// Metrics counts damage, repairs and scrubs.
type Metrics struct {
	DamageFound   *prometheus.CounterVec
	repairs       *prometheus.CounterVec
	ReceivedBytes prometheus.Counter
	rebuildDue    prometheus.Collector
	damagedChunks prometheus.Collector
	DiskFull      prometheus.Gauge

	ScrubbedBytes   *prometheus.CounterVec
	ScrubPasses     *prometheus.CounterVec
	ScrubbedVersion prometheus.Gauge
}

func newMetrics(tracker *Tracker) Metrics {
	describeMetric := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "ledgerkv", Name: name, Help: help}
	}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts(describeMetric(name, help)), labels)
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return prometheus.NewGauge(prometheus.GaugeOpts(describeMetric(name, help)))
	}
	m := Metrics{
		DamageFound:   newCounters("damage_found_total", "Damaged or missing files found, by kind.", "kind"),
		repairs:       newCounters("repairs_total", "Attempts to copy state from peers, by kind and result.", "kind", "result"),
		ReceivedBytes: prometheus.NewCounter(prometheus.CounterOpts(describeMetric("catch_up_received_bytes_total", "Bytes copied from peers for catch-up and repair."))),
		rebuildDue: metric.NewGauge("rebuild_due", "1 while the store or a snapshot file is damaged.",
			func() float64 {
				return metric.ConvertBool(tracker.NeedsRebuild() || tracker.GetState().HasSnapshotDamage)
			}),
		damagedChunks: metric.NewGauge("damaged_chunks", "Damaged sealed chunks, or runs of missing ones, that wait for a copy.",
			func() float64 { return float64(len(tracker.ListDamagedChunks())) }),
		DiskFull:        newGauge("disk_full", "1 while the node waits for disk space."),
		ScrubbedBytes:   newCounters("scrub_bytes_total", "Bytes that the scrub has verified, by kind.", "kind"),
		ScrubPasses:     newCounters("scrub_passes_total", "Completed scrub passes, by kind.", "kind"),
		ScrubbedVersion: newGauge("scrub_chunk_version", "Last version that the current or latest pass over the chunks has verified."),
	}
	// A series that starts at zero lets an alert see its first increase.
	for _, kind := range ScrubKinds {
		m.DamageFound.WithLabelValues(kind)
		m.ScrubPasses.WithLabelValues(kind)
	}
	m.ScrubPasses.WithLabelValues(KindStateHash)
	m.DamageFound.WithLabelValues(KindWAL)
	return m
}

// ListCollectors returns all of them.
func (m Metrics) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		m.DamageFound, m.repairs, m.ReceivedBytes, m.rebuildDue, m.damagedChunks, m.DiskFull, m.ScrubbedBytes, m.ScrubPasses, m.ScrubbedVersion,
	}
}

// RecordRepair counts one attempt, which has failed unless err is nil.
func (m Metrics) RecordRepair(kind string, err error) {
	result := "succeeded"
	if err != nil {
		result = "failed"
	}
	m.repairs.WithLabelValues(kind, result).Inc()
}

// CountRecoveredDamage is replica.Options.OnDamage.
func (m Metrics) CountRecoveredDamage(err error) {
	kind := KindChunk
	if errors.Is(err, wal.ErrCorrupt) {
		kind = KindWAL
	}
	m.DamageFound.WithLabelValues(kind).Inc()
}
