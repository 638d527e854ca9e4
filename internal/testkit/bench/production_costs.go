package bench

import (
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Costs attributes the work of the measured window. Bytes are per committed handoff and replica.
type Costs struct {
	// Written and Read are the nodes' own counts. Read includes what the page cache served.
	Written []SourceBytes `json:"written"`
	Read    []SourceBytes `json:"read"`
	// Kernel counts the nodes' processes, and their device, which other processes may share.
	Kernel []SourceBytes `json:"kernel"`
}

// SourceBytes is the traffic of one source.
type SourceBytes struct {
	Source string  `json:"source"`
	Bytes  float64 `json:"bytes"`
}

type sourceMetric struct{ source, name string }

var (
	writeSources = []sourceMetric{
		{"delta", "ledgerkv_store_flush_bytes_total"},
		{"compaction", "ledgerkv_store_compaction_bytes_total"},
		{"catch-up", "ledgerkv_catch_up_received_bytes_total"},
	}
	readSources = []sourceMetric{
		{"lookup", "ledgerkv_store_read_bytes_total{source=lookup}"},
		{"scan", "ledgerkv_store_read_bytes_total{source=scan}"},
		{"compaction", "ledgerkv_store_read_bytes_total{source=compaction}"},
	}
)

// computeCosts divides by unitCount, the handoffs times the replicas. It also names what the nodes do not export.
func computeCosts(increases metricValues, traffic localcluster.DiskTraffic, unitCount float64) (costs Costs, missing []string) {
	listSources := func(metrics []sourceMetric, kind string) (sources []SourceBytes) {
		for _, metric := range metrics {
			if increase, found := increases[metric.name]; found {
				sources = append(sources, SourceBytes{metric.source, increase / unitCount})
			} else {
				missing = append(missing, metric.source+" "+kind)
			}
		}
		return sources
	}
	costs.Written, costs.Read = listSources(writeSources, "writes"), listSources(readSources, "reads")
	costs.Kernel = []SourceBytes{
		{"nodes dirtied", float64(traffic.NodeWriteBytes) / unitCount}, {"nodes read", float64(traffic.NodeReadBytes) / unitCount},
		{"device wrote", float64(traffic.DeviceWriteBytes) / unitCount}, {"device read", float64(traffic.DeviceReadBytes) / unitCount},
	}
	return costs, missing
}

func formatSources(sources []SourceBytes) (text string, totalBytes float64) {
	parts := make([]string, len(sources))
	for index, source := range sources {
		parts[index] = fmt.Sprintf("%s %.0f", source.Source, source.Bytes)
		totalBytes += source.Bytes
	}
	return strings.Join(parts, ", "), totalBytes
}

func (c Costs) getSummary() (rows []SummaryRow) {
	addSources := func(label string, sources []SourceBytes) {
		if text, totalBytes := formatSources(sources); text != "" {
			rows = append(rows, SummaryRow{label, fmt.Sprintf("%.0f bytes per handoff and replica: %s", totalBytes, text)})
		}
	}
	addSources("written", c.Written)
	addSources("read", c.Read)
	if text, _ := formatSources(c.Kernel); text != "" {
		rows = append(rows, SummaryRow{"kernel", "bytes per handoff and replica: " + text})
	}
	return rows
}
