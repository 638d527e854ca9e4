package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/storage/store"
)

// storeCollector reports the store of the open replica, and zeros while there is none.
type storeCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (c storeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c storeCollector) Collect(output chan<- prometheus.Metric) {
	var metrics store.Metrics
	if current := c.node.instance.Load(); current != nil {
		metrics = current.replica.GetStore().GetMetrics()
	}
	addMetric := func(name, help string, valueType prometheus.ValueType, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerkv_store_"+name, help, nil, nil), valueType, value)
	}
	addMetric("size_bytes", "Size of the store, without the files that only snapshots retain.", prometheus.GaugeValue, float64(metrics.DiskBytes))
	addMetric("l0_sublevels", "Deltas that wait for compaction. At 64, the node applies no more writes.", prometheus.GaugeValue, float64(metrics.L0Sublevels))
	addMetric("flushes_total", "Flush points written.", prometheus.CounterValue, float64(metrics.FlushCount))
	addMetric("flush_seconds_total", "Time spent writing flush points.", prometheus.CounterValue, metrics.FlushDuration.Seconds())
	addMetric("flush_bytes_total", "Bytes of deltas written.", prometheus.CounterValue, float64(metrics.FlushBytes))
	addMetric("compaction_bytes_total", "Bytes that compactions have written.", prometheus.CounterValue, float64(metrics.CompactionBytes))
}
