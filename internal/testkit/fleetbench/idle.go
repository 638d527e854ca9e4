package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Spread summarizes one figure over all nodes.
type Spread struct {
	Median float64 `json:"median"`
	P95    float64 `json:"p95"`
	Max    float64 `json:"max"`
}

func computeSpread(values []float64) Spread {
	slices.Sort(values)
	return Spread{Median: values[len(values)/2], P95: values[len(values)*95/100], Max: values[len(values)-1]}
}

// IdleFootprint is what a node costs after the load. A megabyte is 10^6 bytes.
type IdleFootprint struct {
	CPUPercent Spread `json:"cpu_percent"`
	ResidentMB Spread `json:"resident_mb"`
	// PrivateMB omits the executable, which the nodes share.
	PrivateMB Spread `json:"private_mb"`
	// ProportionalMB divides each shared page among the processes that map it.
	ProportionalMB Spread `json:"proportional_mb"`
	DiskMB         Spread `json:"disk_mb"`
	// DiskWithoutLedgerMB is the state, its snapshots and the WAL.
	DiskWithoutLedgerMB Spread `json:"disk_without_ledger_mb"`
}

func (r *runner) measureIdleNodes(ctx context.Context, duration time.Duration) (IdleFootprint, error) {
	const megabyte = 1e6
	type start struct {
		node    *localcluster.Node
		at      time.Time
		cpuTime time.Duration
	}
	var starts []start
	for _, member := range r.group {
		for _, node := range member.Cluster.Nodes {
			starts = append(starts, start{node: node, at: time.Now(), cpuTime: node.GetUsage().CPUTime})
		}
	}
	if !timing.SleepContext(ctx, duration) {
		return IdleFootprint{}, context.Cause(ctx)
	}
	var cpu, resident, private, proportional, disk, diskWithoutLedger []float64
	for _, first := range starts {
		cpu = append(cpu, 100*(first.node.GetUsage().CPUTime-first.cpuTime).Seconds()/time.Since(first.at).Seconds())
		memory, memoryErr := first.node.GetMemory()
		proportionalBytes, proportionalErr := measureProportionalBytes(first.node)
		ledgerBytes, ledgerErr := localcluster.MeasureDiskBytes(first.node.GetLedgerDirectory())
		diskBytes, diskErr := localcluster.MeasureDiskBytes(first.node.DataDirectory)
		if err := errors.Join(memoryErr, proportionalErr, ledgerErr, diskErr); err != nil {
			return IdleFootprint{}, err
		}
		resident, private = append(resident, float64(memory.ResidentBytes)/megabyte), append(private, float64(memory.PrivateBytes)/megabyte)
		proportional = append(proportional, float64(proportionalBytes)/megabyte)
		disk, diskWithoutLedger = append(disk, float64(diskBytes)/megabyte), append(diskWithoutLedger, (float64(diskBytes)-float64(ledgerBytes))/megabyte)
	}
	return IdleFootprint{
		CPUPercent: computeSpread(cpu), ResidentMB: computeSpread(resident), PrivateMB: computeSpread(private), ProportionalMB: computeSpread(proportional),
		DiskMB: computeSpread(disk), DiskWithoutLedgerMB: computeSpread(diskWithoutLedger),
	}, nil
}

func measureProportionalBytes(node *localcluster.Node) (uint64, error) {
	processID, err := node.GetProcessID()
	if err != nil {
		return 0, err
	}
	path := fmt.Sprintf("/proc/%d/smaps_rollup", processID)
	kibibytes := readNumber(path, "Pss:", 0)
	if kibibytes == 0 {
		return 0, fmt.Errorf("read the Pss field of %s", path)
	}
	return kibibytes << 10, nil
}
