package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/storage/archiver"
)

// Costs attributes the work of the measured window. Bytes are per committed handoff and replica.
type Costs struct {
	// Written and Read are the nodes' own counts. Read includes what the page cache served.
	Written []SourceBytes `json:"written"`
	Read    []SourceBytes `json:"read"`
	// Kernel counts the nodes' processes, and their devices, which other processes may share. The former charge a whole
	// page cache folio for each small write, which can be several times what reaches a device.
	Kernel []SourceBytes `json:"kernel"`
	// Tasks counts what the scrub and the archiver processed. Their reads of the ledger and of tables may also be part of Read.
	Tasks []SourceBytes `json:"tasks"`
	// Lookups is nil if the nodes do not count them.
	Lookups *LookupCosts `json:"lookups,omitempty"`
	Stages  []StageTime  `json:"stages"`
}

// LookupCosts describes the stores' random reads. The counts are per handoff of the cluster.
type LookupCosts struct {
	BlockCount       float64 `json:"blocks"`
	DiskReadCount    float64 `json:"disk_reads"`
	PageCacheHitRate float64 `json:"page_cache_hit_rate"`
}

// computeLookupCosts returns nil if the nodes do not count their lookups.
func computeLookupCosts(increases metricValues, handoffCount float64) *LookupCosts {
	missCount, found := increases["ledgerkv_page_cache_misses_total"]
	if !found {
		return nil
	}
	seekCount := increases["ledgerkv_store_seeks_total"]
	return &LookupCosts{BlockCount: seekCount / handoffCount, DiskReadCount: missCount / handoffCount, PageCacheHitRate: max(seekCount-missCount, 0) / max(seekCount, 1)}
}

// StageTime is the time in one stage of a commit, per message, batch or sync.
type StageTime struct {
	Stage string       `json:"stage"`
	Count uint64       `json:"count"`
	Mean  Milliseconds `json:"mean_ms"`
	// P99 and P999 are interpolated within a bucket of the nodes' histogram, and at most its last bound.
	P99  Milliseconds `json:"p99_ms"`
	P999 Milliseconds `json:"p99_9_ms"`
}

const (
	stageMetric     = "ledgerkv_commit_stage_seconds"
	bucketSeparator = "<="
)

// computeStageTime has a Count of 0 if the nodes measured no such step.
func computeStageTime(increases metricValues, step stage.Step) StageTime {
	series := fmt.Sprintf("%s{stage=%s}", stageMetric, step)
	counts := map[float64]float64{}
	for name, count := range increases {
		if text, found := strings.CutPrefix(name, series+bucketSeparator); found {
			bound, _ := strconv.ParseFloat(text, 64) // scrapeMetrics formatted it.
			counts[bound] = count
		}
	}
	totalCount := counts[math.Inf(1)]
	if totalCount == 0 {
		return StageTime{}
	}
	delete(counts, math.Inf(1))
	getQuantile := func(quantile float64) Milliseconds {
		rank, lower := quantile*totalCount, 0.0
		for _, upper := range slices.Sorted(maps.Keys(counts)) {
			if counts[upper] >= rank {
				return Milliseconds(1e3 * (lower + (upper-lower)*(rank-counts[lower])/(counts[upper]-counts[lower])))
			}
			lower = upper
		}
		return Milliseconds(1e3 * lower)
	}
	return StageTime{Stage: step.String(), Count: uint64(totalCount), Mean: Milliseconds(1e3 * increases[series] / totalCount), P99: getQuantile(0.99), P999: getQuantile(0.999)}
}

// SourceBytes is the traffic of one source.
type SourceBytes struct {
	Source string  `json:"source"`
	Bytes  float64 `json:"bytes"`
}

type sourceMetric struct{ source, name string }

var (
	writeSources = []sourceMetric{
		{"WAL", "ledgerkv_wal_written_bytes_total"},
		{"ledger", "ledgerkv_ledger_written_bytes_total"},
		{"delta", "ledgerkv_store_flush_bytes_total"},
		{"compaction", "ledgerkv_store_compaction_bytes_total"},
		{"fingerprints", "ledgerkv_store_fingerprint_bytes_total"},
		{"archive", "ledgerkv_archive_written_bytes_total"},
		{"catch-up", "ledgerkv_catch_up_received_bytes_total"},
	}
	readSources = []sourceMetric{
		{"lookup", "ledgerkv_store_read_bytes_total{source=lookup}"},
		{"scan", "ledgerkv_store_read_bytes_total{source=scan}"},
		{"compaction", "ledgerkv_store_read_bytes_total{source=compaction}"},
		{"WAL", "ledgerkv_wal_read_bytes_total"},
		{"ledger", "ledgerkv_ledger_read_bytes_total"},
		{"archive", "ledgerkv_archive_read_bytes_total"},
	}
)

// computeCosts also names what the nodes do not export.
func computeCosts(increases metricValues, handoffCount float64, nodeCount int) (costs Costs, missing []string) {
	unitCount := handoffCount * float64(nodeCount)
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
	costs.Tasks = []SourceBytes{{"scrub", increases["ledgerkv_scrub_bytes_total"] / unitCount}}
	for _, kind := range []archiver.Transfer{archiver.TransferChunk, archiver.TransferAttestation, archiver.TransferIncrement, archiver.TransferSnapshot, archiver.TransferPrune, archiver.TransferScrub} {
		costs.Tasks = append(costs.Tasks, SourceBytes{"archive " + string(kind), increases["ledgerkv_archive_processed_bytes_total{kind="+string(kind)+"}"] / unitCount})
	}
	if costs.Lookups = computeLookupCosts(increases, handoffCount); costs.Lookups == nil {
		missing = append(missing, "cache hits")
	}
	for step := range stage.StepCount {
		if measured := computeStageTime(increases, step); measured.Count > 0 {
			costs.Stages = append(costs.Stages, measured)
		}
	}
	if costs.Stages == nil {
		missing = append(missing, "commit stages")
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
	addSources("processed", c.Tasks)
	if text, _ := formatSources(c.Kernel); text != "" {
		rows = append(rows, SummaryRow{"kernel", "bytes per handoff and replica: " + text})
	}
	if lookups := c.Lookups; lookups != nil {
		rows = append(rows, SummaryRow{"lookups", fmt.Sprintf("%.2f blocks and %.2f disk reads per handoff; page cache hit rate %.0f%%",
			lookups.BlockCount, lookups.DiskReadCount, 100*lookups.PageCacheHitRate)})
	}
	for _, measured := range c.Stages {
		rows = append(rows, SummaryRow{"stage", fmt.Sprintf("%-11s mean %.2f  p99 %.2f  p99.9 %.2f ms; %d times", measured.Stage, measured.Mean, measured.P99, measured.P999, measured.Count)})
	}
	return rows
}
