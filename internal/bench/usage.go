package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	metricmodel "github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/fault"
)

const (
	usageSampleInterval = 500 * time.Millisecond
	scrapeTimeout       = 400 * time.Millisecond
	maxMetricsBytes     = 8 << 20
)

// Usage is the resource use of a store so far. Zero means not available.
type Usage struct {
	// CPUTime is that of all nodes together.
	CPUTime time.Duration
	// PeakResidentBytes is that of the largest node.
	PeakResidentBytes uint64
	// DiskWriteBytes counts every write to the nodes' device.
	DiskWriteBytes uint64
}

func (u *Usage) addNode(node fault.Usage) {
	u.CPUTime += node.CPUTime
	u.PeakResidentBytes = max(u.PeakResidentBytes, node.PeakResidentBytes)
}

// windowUsage is the resource use within the measured window.
type windowUsage struct {
	nodes            Usage
	generatorCPUTime time.Duration
}

// measureUsage samples throughout the window, to observe memory peaks and restarts.
func measureUsage(ctx context.Context, getUsage func(context.Context) (Usage, error), windowStart, windowEnd time.Time) (windowUsage, error) {
	var first, last windowUsage
	for due := windowStart; sleepUntil(ctx, due); due = due.Add(min(usageSampleInterval, windowEnd.Sub(due))) {
		var rusage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &rusage)
		last.generatorCPUTime = time.Duration(rusage.Utime.Nano() + rusage.Stime.Nano())
		if err == nil && getUsage != nil {
			last.nodes, err = getUsage(ctx)
		}
		if err != nil {
			return windowUsage{}, err
		}
		if due.Equal(windowStart) {
			first = last
		} else if due.Equal(windowEnd) {
			break
		}
	}
	if first.nodes.CPUTime == 0 {
		last.nodes = Usage{} // Without a first sample, the totals include the preload.
	}
	last.generatorCPUTime -= first.generatorCPUTime
	last.nodes.CPUTime -= first.nodes.CPUTime
	last.nodes.DiskWriteBytes -= first.nodes.DiskWriteBytes
	return last, nil
}

// newClusterUsageSource also fails once a node has exited unexpectedly.
func newClusterUsageSource(cluster *fault.Cluster) func(context.Context) (Usage, error) {
	return func(context.Context) (total Usage, err error) {
		for _, node := range cluster.Nodes {
			total.addNode(node.GetUsage())
		}
		total.DiskWriteBytes = cluster.GetDeviceWriteBytes()
		return total, cluster.CheckExits()
	}
}

// scrapedNode accumulates the standard Prometheus process metrics of one node across its restarts.
type scrapedNode struct {
	url         string
	hasSample   bool
	lastCPUTime time.Duration
	usage       fault.Usage
}

// NewMetricsUsageSource returns a Target.GetUsage that reads /metrics on each
// endpoint. A node that does not answer keeps its previous figures.
func NewMetricsUsageSource(endpoints []string) func(context.Context) (Usage, error) {
	nodes := make([]scrapedNode, len(endpoints))
	for index, endpoint := range endpoints {
		nodes[index].url = endpoint + "/metrics"
	}
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	return func(ctx context.Context) (total Usage, err error) {
		var group errgroup.Group
		for index := range nodes {
			group.Go(func() error { return nodes[index].scrapeMetrics(ctx, client) })
		}
		_ = group.Wait() // A node may be down.
		for _, node := range nodes {
			if !node.hasSample {
				return Usage{}, nil // A sum over some of the nodes would understate the cost.
			}
			total.addNode(node.usage)
		}
		return total, nil
	}
}

func (n *scrapedNode) scrapeMetrics(ctx context.Context, client *http.Client) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(metricmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsBytes))
	if err != nil {
		return fmt.Errorf("parse %s: %w", n.url, err)
	}
	cpuMetrics := families["process_cpu_seconds_total"].GetMetric()
	if len(cpuMetrics) == 0 {
		return errors.New(n.url + " has no process_cpu_seconds_total")
	}
	cpuTime := time.Duration(cpuMetrics[0].GetCounter().GetValue() * float64(time.Second))
	if cpuTime < n.lastCPUTime {
		n.lastCPUTime = 0 // The process restarted.
	}
	n.usage.CPUTime += cpuTime - n.lastCPUTime
	n.hasSample, n.lastCPUTime = true, cpuTime
	for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
		n.usage.PeakResidentBytes = max(n.usage.PeakResidentBytes, uint64(metric.GetGauge().GetValue()))
	}
	return nil
}
