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
	if current := c.node.replicas.Load(); current != nil {
		metrics = current.Replica.GetStore().GetMetrics()
	}
	addMetric := func(name, help string, valueType prometheus.ValueType, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerkv_store_"+name, help, nil, nil), valueType, value)
	}
	addMetric("size_bytes", "Size of the store, without the files that only snapshots retain.", prometheus.GaugeValue, float64(metrics.DiskBytes))
	addMetric("l0_sublevels", "Deltas that wait for compaction. Beyond 1.5 times l0_normal_sublevels, each one slows the node's writes.", prometheus.GaugeValue, float64(metrics.FirstTierRunCount))
	addMetric("l0_normal_sublevels", "The most deltas that wait for compaction while it keeps up. It depends on the size of the store and on the rate of scans.", prometheus.GaugeValue, float64(metrics.NormalFirstTierRunCount))
	addMetric("runs", "Sorted runs of tables.", prometheus.GaugeValue, float64(metrics.RunCount))
	addMetric("tables", "Table files.", prometheus.GaugeValue, float64(metrics.TableCount))
	addMetric("unmerged_bytes", "Size of the tables that compactions have yet to merge into the bottom run.", prometheus.GaugeValue, float64(metrics.UnmergedBytes))
	addMetric("index_bytes", "Size of the tables' indexes and filters.", prometheus.GaugeValue, float64(metrics.TailBytes))
	addMetric("resident_index_bytes", "Size of the indexes and filters in memory. Lookups are slower while this is below index_bytes.", prometheus.GaugeValue, float64(metrics.ResidentTailBytes))
	addMetric("cache_bytes", "Size of the fingerprints in memory, which confirm the value of a condition without a read.", prometheus.GaugeValue, float64(metrics.FingerprintBytes))
	addMetric("seeks_total", "Tables that have answered a lookup, from a data block or a fingerprint.", prometheus.CounterValue, float64(metrics.SeekCount))
	readDescription := prometheus.NewDesc("ledgerkv_store_read_bytes_total", "Bytes read from tables, also from the page cache.", []string{"source"}, nil)
	for source, readBytes := range map[string]uint64{"lookup": metrics.LookupReadBytes, "scan": metrics.ScanReadBytes, "compaction": metrics.CompactionReadBytes} {
		output <- prometheus.MustNewConstMetric(readDescription, prometheus.CounterValue, float64(readBytes), source)
	}
	addMetric("flushes_total", "Flush points written.", prometheus.CounterValue, float64(metrics.FlushCount))
	addMetric("flush_seconds_total", "Time spent writing flush points.", prometheus.CounterValue, metrics.FlushDuration.Seconds())
	addMetric("flush_bytes_total", "Bytes of deltas written.", prometheus.CounterValue, float64(metrics.FlushBytes))
	addMetric("fingerprint_bytes_total", "Bytes written to the files of fingerprints.", prometheus.CounterValue, float64(metrics.SavedFingerprintBytes))
	addMetric("compaction_bytes_total", "Bytes that compactions have written.", prometheus.CounterValue, float64(metrics.CompactionBytes))
}
