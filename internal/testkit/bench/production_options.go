package bench

import (
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/diskemulator"
)

// StartMode names the condition of the cluster when the production profile starts to measure.
type StartMode string

// The start modes.
const (
	// StartSettled runs handoffs until the compaction debt is stable.
	StartSettled StartMode = "settled"
	// StartLoaded follows the load directly.
	StartLoaded StartMode = "loaded"
	// StartCold restarts every node with none of its files in the page cache.
	StartCold StartMode = "cold"
)

// StartModes lists every start mode.
var StartModes = []StartMode{StartSettled, StartLoaded, StartCold}

// RealDisk names the nodes that use the host's disk. Each of the others has an emulated disk of its own.
type RealDisk string

// The choices of RealDisk. They name the roles at the start of the measurement.
const (
	RealDiskShared   RealDisk = "shared"
	RealDiskLeader   RealDisk = "leader"
	RealDiskFollower RealDisk = "follower"
)

// RealDisks lists every choice of RealDisk.
var RealDisks = []RealDisk{RealDiskShared, RealDiskLeader, RealDiskFollower}

// FullSizeCacheBytesPerKey divides a node's 32 GB, less the default memory_budget and 1 GB for the system, among 1.2 billion keys.
const FullSizeCacheBytesPerKey = 24

// ProductionOptions holds the parts of the production profile that no other run has.
type ProductionOptions struct {
	// ReceiptRate, ScanRate and DocumentRate are receipts, keys and documents per second.
	ReceiptRate  int `json:"receipt_rate"`
	ScanRate     int `json:"scan_rate"`
	DocumentRate int `json:"document_rate"`
	// HasHoldRule makes the leader check each handoff against a rule, beside HoldCount holds.
	HasHoldRule bool `json:"hold_rule"`
	HoldCount   int  `json:"holds"`
	// CacheFraction is the part of its state that a node may cache. With 0 there is no limit.
	CacheFraction float64 `json:"cache_fraction"`
	// CacheBytesPerKey, unless 0, replaces CacheFraction.
	CacheBytesPerKey float64  `json:"cache_bytes_per_key"`
	RealDisk         RealDisk `json:"real_disk"`
	// FileSystem and EmulatorCommand are those of diskemulator.Options.
	FileSystem      diskemulator.FileSystem `json:"-"`
	EmulatorCommand []string                `json:"-"`
	Start           StartMode               `json:"start"`
	// SettleTimeout bounds the wait of StartSettled.
	SettleTimeout time.Duration `json:"settle_timeout_ns"`
	// CPUProfileDirectory, unless empty, receives a CPU profile of each node.
	CPUProfileDirectory string `json:"-"`
}

// ValidateProduction reports every option that the production profile cannot run with, under its flag name.
func ValidateProduction(options Options, production ProductionOptions) error {
	const maxDocumentRate, maxHoldCount = 1000, 10_000_000
	return errors.Join(
		checkChoice("workload", options.Workload, []Workload{WorkloadHandoff}),
		checkChoice("start", production.Start, StartModes),
		CheckRange("receipt-rate", production.ReceiptRate, 0, maxRate),
		CheckRange("scan-rate", production.ScanRate, 0, maxRate),
		CheckRange("document-rate", production.DocumentRate, 0, maxDocumentRate),
		CheckRange("holds", production.HoldCount, 0, maxHoldCount),
		CheckRange("retention", options.EventRetention, 0, maxDuration),
		CheckRange("cache-fraction", production.CacheFraction, 0, 1),
		CheckRange("cache-per-key", production.CacheBytesPerKey, 0, maxValueBytes),
		checkChoice("real-disk", production.RealDisk, RealDisks),
		checkChoice("file-system", production.FileSystem, diskemulator.FileSystems),
		CheckRange("settle-timeout", production.SettleTimeout, 2*settleSampleCount*metricsInterval, maxDuration),
	)
}
