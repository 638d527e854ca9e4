package bench

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/diskemulator"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// Measures holds the figures that the targets of the main job name. Costs are per committed handoff.
type Measures struct {
	CommittedPerSecond float64      `json:"committed_per_second"`
	P50                Milliseconds `json:"p50_ms"`
	P99                Milliseconds `json:"p99_ms"`
	P999               Milliseconds `json:"p99_9_ms"`
	WorstPeriodP99     Milliseconds `json:"worst_10_s_p99_ms"`
	LongestCommitGap   Milliseconds `json:"longest_commit_gap_ms"`

	ClusterCPUMicroseconds float64 `json:"cluster_cpu_us"`
	// LeaderCPUMicroseconds is that of whichever node led.
	LeaderCPUMicroseconds float64 `json:"leader_cpu_us"`
	// WrittenBytes is the nodes' own count, per replica.
	WrittenBytes float64 `json:"written_bytes_per_replica"`
	// BusiestDiskReadsPerSecond is the mean, over the window, of the highest rate of any disk in each second.
	// It therefore follows a leader that moves from disk to disk.
	BusiestDiskReadsPerSecond float64 `json:"busiest_disk_reads_per_second"`
	PeakResidentBytes         uint64  `json:"peak_resident_bytes"`
	MemoryBudgetBytes         int64   `json:"memory_budget_bytes"`
}

func (m Measures) String() string {
	return fmt.Sprintf("%.0f tx/s; p50 %.2f, p99 %.2f, p99.9 %.2f, worst 10 s %.2f, longest gap %.1f ms; CPU %.0f µs, of which the leader %.0f; "+
		"%.0f bytes written; %.0f reads/s on the busiest disk; %d of %d MiB resident",
		m.CommittedPerSecond, m.P50, m.P99, m.P999, m.WorstPeriodP99, m.LongestCommitGap, m.ClusterCPUMicroseconds, m.LeaderCPUMicroseconds,
		m.WrittenBytes, m.BusiestDiskReadsPerSecond, m.PeakResidentBytes>>20, m.MemoryBudgetBytes>>20)
}

// NodeResult describes one node. Its costs are per committed handoff of the cluster.
type NodeResult struct {
	ID              ledger.NodeID `json:"id"`
	CPUMicroseconds float64       `json:"cpu_us"`
	// DeviceReadBytes is the kernel's count, so it holds for any way to read.
	DeviceReadBytes float64 `json:"device_read_bytes"`
	// Lookups is nil if the node does not count them.
	Lookups *LookupCosts `json:"lookups,omitempty"`
	Cache   CacheResult  `json:"cache"`
}

func (r NodeResult) String() string {
	text := fmt.Sprintf("per handoff: %.0f µs CPU, %.0f bytes from the device", r.CPUMicroseconds, r.DeviceReadBytes)
	if r.Lookups != nil {
		text += fmt.Sprintf(", %.2f device reads for lookups; hit rate %.0f%%", r.Lookups.DiskReadCount, 100*r.Lookups.PageCacheHitRate)
	}
	return text
}

// DiskResult holds the kernel's counts for one device, without the requests of its probe.
type DiskResult struct {
	IsEmulated           bool    `json:"emulated"`
	ReadsPerSecond       float64 `json:"reads_per_second"`
	ReadsPerHandoff      float64 `json:"reads_per_handoff"`
	ReadBytesPerHandoff  float64 `json:"read_bytes_per_handoff"`
	WriteBytesPerHandoff float64 `json:"write_bytes_per_handoff"`
	// ReadLatency and SyncLatency are those of a probe's reads and synced writes of 4 KiB. The shared disk has no probe.
	ReadLatency Percentiles `json:"read_latency,omitzero"`
	SyncLatency Percentiles `json:"sync_latency,omitzero"`
}

func (r DiskResult) String() string {
	kind := "real"
	if r.IsEmulated {
		kind = "emulated"
	}
	text := fmt.Sprintf("%s; %.0f reads/s; per handoff: %.2f reads, %.0f bytes read, %.0f written", kind, r.ReadsPerSecond, r.ReadsPerHandoff, r.ReadBytesPerHandoff, r.WriteBytesPerHandoff)
	if read, synced := r.ReadLatency, r.SyncLatency; read.Count > 0 {
		text += fmt.Sprintf("; p50/p99/p99.9 of a read %.2f/%.2f/%.2f, of a sync %.2f/%.2f/%.2f ms", read.P50, read.P99, read.P999, synced.P50, synced.P99, synced.P999)
	}
	return text
}

// EmulationResult describes the emulated disks.
type EmulationResult struct {
	diskemulator.Layout
	// CPUMicroseconds is per handoff, and no part of the nodes' CPU time.
	CPUMicroseconds float64 `json:"cpu_us"`
}

func (r *EmulationResult) getSummary() []SummaryRow {
	return []SummaryRow{
		{"EMULATION", fmt.Sprintf("disks in memory with %s replay the real disk's delays, and serve at most %.0f requests/s, %.0f MB/s of reads or %.0f of writes; %.0f µs CPU per handoff",
			r.FileSystem, r.Capacity.RequestsPerSecond, r.Capacity.ReadBytesPerSecond/1e6, r.Capacity.WriteBytesPerSecond/1e6, r.CPUMicroseconds)},
		{"not shown", "a network, separate processors, the archive's latency, the stalls that a node's own load would cause inside an SSD, and delays below the emulation's own"},
	}
}

// kernelCounters is one sample of the kernel's counts.
type kernelCounters struct {
	sampleTime time.Time
	nodes      []localcluster.Usage
	// disks is parallel to productionDisks.directories.
	disks           []localcluster.DeviceCounters
	emulatorCPUTime time.Duration
}

func (p *production) readCounters() kernelCounters {
	counters := kernelCounters{sampleTime: time.Now(), emulatorCPUTime: p.local.disks.getCPUTime()}
	for _, directory := range p.local.disks.directories {
		counters.disks = append(counters.disks, localcluster.ReadDeviceCounters(directory))
	}
	for _, node := range p.cluster.Nodes {
		counters.nodes = append(counters.nodes, node.GetUsage())
	}
	return counters
}

func (p *production) completeNodes(handoffCount float64) {
	first, last := p.counters[0], p.counters[len(p.counters)-1]
	var dirtiedBytes, readBytes float64
	for index := range p.result.Nodes {
		node, before, after := &p.result.Nodes[index], first.nodes[index], last.nodes[index]
		node.CPUMicroseconds = float64((after.CPUTime - before.CPUTime).Microseconds()) / handoffCount
		node.DeviceReadBytes = float64(after.ReadBytes-before.ReadBytes) / handoffCount
		node.Lookups = computeLookupCosts(p.metrics.nodeIncreases[index], handoffCount)
		dirtiedBytes, readBytes = dirtiedBytes+float64(after.WriteBytes-before.WriteBytes)/handoffCount, readBytes+node.DeviceReadBytes
	}
	nodeCount := float64(len(p.result.Nodes))
	p.result.Costs.Kernel = []SourceBytes{{"nodes dirtied", dirtiedBytes / nodeCount}, {"nodes read", readBytes / nodeCount}}
}

func (p *production) completeDisks(handoffCount float64) {
	first, last, disks, figures := p.counters[0], p.counters[len(p.counters)-1], p.local.disks, &p.result
	seconds := last.sampleTime.Sub(first.sampleTime).Seconds()
	probeReadRates := make([]float64, len(disks.directories))
	var writeBytes, readBytes float64
	for index := range disks.directories {
		disk, traffic := DiskResult{IsEmulated: index != disks.realIndex}, last.disks[index].Subtract(first.disks[index])
		if disks.probes != nil {
			disk.ReadLatency, disk.SyncLatency = disks.probes[index][diskemulator.OperationRead].getPercentiles(), disks.probes[index][diskemulator.OperationWrite].getPercentiles()
		}
		subtractProbe := func(total, probed uint64) float64 { return float64(total - min(total, probed)) }
		readCount := subtractProbe(traffic.ReadCount, disk.ReadLatency.Count)
		disk.ReadsPerSecond, disk.ReadsPerHandoff = readCount/seconds, readCount/handoffCount
		disk.ReadBytesPerHandoff = subtractProbe(traffic.ReadBytes, disk.ReadLatency.Count*diskemulator.ProbeBytes) / handoffCount
		disk.WriteBytesPerHandoff = subtractProbe(traffic.WriteBytes, disk.SyncLatency.Count*diskemulator.ProbeBytes) / handoffCount
		figures.Disks, probeReadRates[index] = append(figures.Disks, disk), float64(disk.ReadLatency.Count)/seconds
		writeBytes, readBytes = writeBytes+disk.WriteBytesPerHandoff, readBytes+disk.ReadBytesPerHandoff
	}
	nodeCount := float64(len(figures.Nodes))
	figures.Costs.Kernel = append(figures.Costs.Kernel, SourceBytes{"device wrote", writeBytes / nodeCount}, SourceBytes{"device read", readBytes / nodeCount})
	figures.Measures.BusiestDiskReadsPerSecond = computeBusiestReadRate(p.counters, probeReadRates)
	if disks.emulator != nil {
		figures.Emulation = &EmulationResult{Layout: disks.emulator.Layout, CPUMicroseconds: float64((last.emulatorCPUTime - first.emulatorCPUTime).Microseconds()) / handoffCount}
	}
}

// computeBusiestReadRate takes at least two samples, and the rate of each disk's probe.
func computeBusiestReadRate(samples []kernelCounters, probeReadRates []float64) float64 {
	var totalCount float64
	for index, later := range samples[1:] {
		earlier, highestCount := samples[index], 0.0
		for diskIndex, probeRate := range probeReadRates {
			readCount := later.disks[diskIndex].Subtract(earlier.disks[diskIndex]).ReadCount
			highestCount = max(highestCount, float64(readCount)-probeRate*later.sampleTime.Sub(earlier.sampleTime).Seconds())
		}
		totalCount += highestCount
	}
	return totalCount / samples[len(samples)-1].sampleTime.Sub(samples[0].sampleTime).Seconds()
}

func (p *production) completeMeasures(result *Result, handoffCount float64) {
	measures, latency := &p.result.Measures, result.Writes.Latency
	measures.CommittedPerSecond, measures.P50, measures.P99, measures.P999 = result.Writes.SuccessPerSecond, latency.P50, latency.P99, latency.P999
	measures.WorstPeriodP99, measures.LongestCommitGap = p.result.WorstPeriod.Latency.P99, result.LongestCommitGap
	measures.ClusterCPUMicroseconds = result.NodeCPUMicroseconds
	measures.LeaderCPUMicroseconds = 1e6 * p.metrics.leaderIncreases["process_cpu_seconds_total"] / handoffCount
	_, measures.WrittenBytes = formatSources(p.result.Costs.Written)
	measures.PeakResidentBytes, measures.MemoryBudgetBytes = result.PeakResidentBytes, p.result.MemoryBudgetBytes
}
