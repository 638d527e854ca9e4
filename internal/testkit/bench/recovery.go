package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const recoveryPollInterval = 20 * time.Millisecond

// Recovery runs from the start of a node's process until the node is ready and current.
type Recovery struct {
	Duration Milliseconds `json:"duration_ms"`
	// CopiedBytes came from the peers' files, and not through the log.
	CopiedBytes uint64 `json:"copied_bytes"`
	// WriteLatency is that of the writes that were scheduled meanwhile.
	WriteLatency Percentiles `json:"write_latency"`
}

// waitForRecovery returns once node, which has just started, is ready and has
// every version that was acknowledged one poll earlier. It returns nil if ctx ends first.
func waitForRecovery(ctx context.Context, node *localcluster.Node, getCommittedVersion func() ledger.Version) *Recovery {
	startTime := time.Now()
	for version := getCommittedVersion(); timing.SleepContext(ctx, recoveryPollInterval); version = getCommittedVersion() {
		if status, err := node.GetStatus(ctx); err == nil && status.Ready && status.Committed.Version >= version {
			duration := toMilliseconds(time.Since(startTime))
			values, err := scrapeMetrics(ctx, node.GetClientOptions(), node.Endpoint)
			if err == nil {
				return &Recovery{Duration: duration, CopiedBytes: uint64(values["ledgerkv_catch_up_received_bytes_total"])}
			}
		}
	}
	return nil
}

// setRecoveryLatencies considers the intervals that each recovery overlaps.
func (r *Recorder) setRecoveryLatencies(faults []FaultRecord) {
	for _, record := range faults {
		if record.Recovery == nil {
			continue
		}
		start := time.Duration(record.EndSeconds * float64(time.Second))
		end := start + time.Duration(float64(record.Recovery.Duration)*float64(time.Millisecond))
		record.Recovery.WriteLatency = r.getLatencyBetween(start, end)
	}
}

// listRecoveries returns the recoveries that ended within the window, shortest first.
func listRecoveries(faults []FaultRecord) (recoveries []*Recovery) {
	for _, record := range faults {
		if record.Recovery != nil {
			recoveries = append(recoveries, record.Recovery)
		}
	}
	slices.SortFunc(recoveries, func(a, b *Recovery) int { return cmp.Compare(a.Duration, b.Duration) })
	return recoveries
}
