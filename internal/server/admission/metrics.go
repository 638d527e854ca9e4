package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

type controllerMetrics struct {
	refusalCounts          [resourceCount]atomic.Int64
	refusedConnectionCount atomic.Int64
	stallCount             atomic.Int64
}

func newResourceDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("ledgerkv_admission_"+name, help, []string{"resource"}, nil)
}

var (
	limitDescription    = newResourceDescription("limit", "Capacity of a resource.")
	usedDescription     = newResourceDescription("used", "Amount of a resource that clients hold.")
	waitingDescription  = newResourceDescription("waiting", "Requests that wait for a resource.")
	refusalsDescription = newResourceDescription("refusals_total", "Requests and connections refused for lack of a resource.")
	rateDescription     = newResourceDescription("rate_limit", "Rate of heavy work that the latency of small commits allows; +Inf while there are few of those.")
	stallsDescription   = prometheus.NewDesc("ledgerkv_admission_stalled_connections_total", "Connections closed because they stalled while others waited for their memory.", nil, nil)
)

// Describe implements prometheus.Collector.
func (c *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *Controller) Collect(metrics chan<- prometheus.Metric) {
	addResource := func(name string, limit, used, waiterCount int, refusalCount int64) {
		metrics <- prometheus.MustNewConstMetric(limitDescription, prometheus.GaugeValue, float64(limit), name)
		metrics <- prometheus.MustNewConstMetric(usedDescription, prometheus.GaugeValue, float64(used), name)
		metrics <- prometheus.MustNewConstMetric(waitingDescription, prometheus.GaugeValue, float64(waiterCount), name)
		metrics <- prometheus.MustNewConstMetric(refusalsDescription, prometheus.CounterValue, float64(refusalCount), name)
	}
	addResource("connections", c.GetConnectionLimit(), c.GetConnectionCount(), 0, c.metrics.refusedConnectionCount.Load())
	for resource := range resourceCount {
		used, waiterCount := c.GetUsage(resource)
		addResource(resource.String(), c.pools[resource].capacity, used, waiterCount, c.metrics.refusalCounts[resource].Load())
	}
	for name, budget := range map[string]*pacing.Budget{Workers.String(): c.budgets.Workers, BulkWrites.String(): c.budgets.BulkWrites, "watches": c.budgets.Watches} {
		metrics <- prometheus.MustNewConstMetric(rateDescription, prometheus.GaugeValue, budget.GetRate(time.Now()), name)
	}
	metrics <- prometheus.MustNewConstMetric(stallsDescription, prometheus.CounterValue, float64(c.metrics.stallCount.Load()))
}
