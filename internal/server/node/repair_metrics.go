package node

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/storage/wal"
)

// The values of the label "kind".
const (
	kindCatchUp  = "catch_up"
	kindChunk    = "chunk"
	kindSnapshot = "snapshot"
	kindStore    = "store"
	kindWAL      = "wal"
	// kindStateHash counts the rows that are read for the voters' hashes, and the agreements with a majority.
	kindStateHash = "state_hash"
)

type repairMetrics struct {
	damageFound   *prometheus.CounterVec
	repairs       *prometheus.CounterVec
	receivedBytes prometheus.Counter
	rebuildDue    prometheus.GaugeFunc
	damagedChunks prometheus.Gauge
	diskFull      prometheus.Gauge

	scrubbedBytes   *prometheus.CounterVec
	scrubPasses     *prometheus.CounterVec
	scrubbedVersion prometheus.Gauge
	scrubGauges     []prometheus.Collector
}

func newRepairMetrics(state *repairState) repairMetrics {
	describeMetric := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "ledgerkv", Name: name, Help: help}
	}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts(describeMetric(name, help)), labels)
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return prometheus.NewGauge(prometheus.GaugeOpts(describeMetric(name, help)))
	}
	m := repairMetrics{
		damageFound:   newCounters("damage_found_total", "Damaged or missing files found, by kind.", "kind"),
		repairs:       newCounters("repairs_total", "Attempts to copy state from peers, by kind and result.", "kind", "result"),
		receivedBytes: prometheus.NewCounter(prometheus.CounterOpts(describeMetric("catch_up_received_bytes_total", "Bytes copied from peers for catch-up and repair."))),
		rebuildDue: prometheus.NewGaugeFunc(prometheus.GaugeOpts(describeMetric("rebuild_due", "1 while the store or a snapshot file is damaged.")),
			func() float64 { return convertBool(state.needsRebuild() || state.hasSnapshotDamage.Load()) }),
		damagedChunks:   newGauge("damaged_chunks", "Damaged sealed chunks, or runs of missing ones, that wait for a copy."),
		diskFull:        newGauge("disk_full", "1 while the node waits for disk space."),
		scrubbedBytes:   newCounters("scrub_bytes_total", "Bytes that the scrub has verified, by kind.", "kind"),
		scrubPasses:     newCounters("scrub_passes_total", "Completed scrub passes, by kind.", "kind"),
		scrubbedVersion: newGauge("scrub_chunk_version", "Last version that the current or latest pass over the chunks has verified."),
	}
	m.scrubGauges = append(m.scrubGauges, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts(describeMetric("scrub_chunk_end_version", "Version at which the current pass over the chunks ends, or 0 between passes.")),
		func() float64 { return float64(state.scrubs.getPosition().ChunkEndVersion) }))
	for _, kind := range scrubKinds {
		options := describeMetric("scrub_age_seconds", "Time since the last complete scrub pass or the node's first start, by kind.")
		options.ConstLabels = prometheus.Labels{"kind": kind}
		m.scrubGauges = append(m.scrubGauges, prometheus.NewGaugeFunc(prometheus.GaugeOpts(options), func() float64 { return state.scrubs.getAge(kind).Seconds() }))
	}
	// A series that starts at zero lets an alert see its first increase.
	for _, kind := range scrubKinds {
		m.damageFound.WithLabelValues(kind)
		m.scrubPasses.WithLabelValues(kind)
	}
	m.scrubPasses.WithLabelValues(kindStateHash)
	m.damageFound.WithLabelValues(kindWAL)
	return m
}

func (m repairMetrics) listCollectors() []prometheus.Collector {
	return append([]prometheus.Collector{
		m.damageFound, m.repairs, m.receivedBytes, m.rebuildDue, m.damagedChunks, m.diskFull, m.scrubbedBytes, m.scrubPasses, m.scrubbedVersion,
	}, m.scrubGauges...)
}

func (m repairMetrics) recordRepair(kind string, err error) {
	result := "succeeded"
	if err != nil {
		result = "failed"
	}
	m.repairs.WithLabelValues(kind, result).Inc()
}

// countRecoveredDamage is replica.Options.OnDamage.
func (m repairMetrics) countRecoveredDamage(err error) {
	kind := kindChunk
	if errors.Is(err, wal.ErrCorrupt) {
		kind = kindWAL
	}
	m.damageFound.WithLabelValues(kind).Inc()
}
