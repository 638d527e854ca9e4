// Package metric builds the Prometheus collectors whose value is read at each scrape.
package metric

import "github.com/prometheus/client_golang/prometheus"

// NewGauge returns the gauge ledgerkv_NAME.
func NewGauge(name, help string, getValue func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Name: name, Help: help}, getValue)
}

// ConvertBool returns 1 for true, and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
