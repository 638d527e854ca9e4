package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	metricmodel "github.com/prometheus/common/model"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	scrapeTimeout   = 400 * time.Millisecond
	maxMetricsBytes = 8 << 20
)

// metricValues holds the sum of each counter's or gauge's series under its name,
// and the sum of those with one value of a label under NAME{LABEL=VALUE}. A series of
// stageMetric has its sum there, and each bucket after bucketSeparator and its upper bound.
type metricValues map[string]float64

func scrapeMetrics(ctx context.Context, credentials client.Options, endpoint string) (metricValues, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := localcluster.NewHTTPClient(credentials, false).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(metricmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsBytes))
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", request.URL, err)
	}
	values := metricValues{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			values[name] += value
			for _, label := range metric.GetLabel() {
				series := name + "{" + label.GetName() + "=" + label.GetValue() + "}"
				values[series] += value
				if name == stageMetric {
					values[series] += metric.GetHistogram().GetSampleSum()
					for _, bucket := range metric.GetHistogram().GetBucket() {
						values[fmt.Sprint(series, bucketSeparator, bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
					}
				}
			}
		}
	}
	return values, nil
}

// scrapeNodes returns nil for each node that does not answer.
func scrapeNodes(ctx context.Context, cluster client.Options) []metricValues {
	values := make([]metricValues, len(cluster.Endpoints))
	var group sync.WaitGroup
	for index, endpoint := range cluster.Endpoints {
		group.Go(func() { values[index], _ = scrapeMetrics(ctx, cluster, endpoint) })
	}
	group.Wait()
	return values
}

// scrapedNode accumulates the standard Prometheus process metrics of one node across its restarts.
type scrapedNode struct {
	hasSample   bool
	lastCPUTime time.Duration
	usage       localcluster.Usage
}

// NewMetricsUsageSource returns a Target.GetUsage that reads /metrics on each endpoint
// of cluster, with its credentials. A node that does not answer keeps its previous figures.
func NewMetricsUsageSource(cluster client.Options) func(context.Context) (Usage, error) {
	nodes := make([]scrapedNode, len(cluster.Endpoints))
	return func(ctx context.Context) (total Usage, err error) {
		for index, values := range scrapeNodes(ctx, cluster) {
			nodes[index].addSample(values)
		}
		for _, node := range nodes {
			if !node.hasSample {
				return Usage{}, nil // A sum over some of the nodes would understate the cost.
			}
			total.addNode(node.usage)
		}
		return total, nil
	}
}

func (n *scrapedNode) addSample(values metricValues) {
	cpuSeconds, found := values["process_cpu_seconds_total"]
	if !found {
		return
	}
	cpuTime := time.Duration(cpuSeconds * float64(time.Second))
	if cpuTime < n.lastCPUTime {
		n.lastCPUTime = 0 // The process restarted.
	}
	n.usage.CPUTime += cpuTime - n.lastCPUTime
	n.hasSample, n.lastCPUTime = true, cpuTime
	n.usage.PeakResidentBytes = max(n.usage.PeakResidentBytes, uint64(values["process_resident_memory_bytes"]))
}
