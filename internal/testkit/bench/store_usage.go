package bench

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/client"
)

// StoreUsage describes the stores of the nodes that ran throughout the measured window.
type StoreUsage struct {
	// KeyCount, SizeBytes and L0Sublevels are the largest at the end of the window.
	// SizeBytes excludes the files that only snapshots retain.
	KeyCount    uint64 `json:"keys"`
	SizeBytes   uint64 `json:"size_bytes"`
	L0Sublevels int    `json:"l0_sublevels"`
	// WriteAmplification is the bytes of deltas and compactions per byte of delta.
	WriteAmplification float64 `json:"write_amplification"`
	// FlushDuration is the mean time that a snapshot takes, beside the commit path.
	FlushDuration Milliseconds `json:"flush_ms"`
}

// measureStoreUsage returns nil unless a node reports a flush between windowStart and windowEnd.
func measureStoreUsage(ctx context.Context, cluster client.Options, windowStart, windowEnd time.Time) *StoreUsage {
	if len(cluster.Endpoints) == 0 || !sleepUntil(ctx, windowStart) {
		return nil
	}
	first := scrapeNodes(ctx, cluster)
	sleepUntil(ctx, windowEnd)
	return computeStoreUsage(first, scrapeNodes(ctx, cluster))
}

func computeStoreUsage(first, last []metricValues) *StoreUsage {
	const prefix = "ledgerkv_store_"
	var usage StoreUsage
	increases := metricValues{}
	for index, values := range last {
		if values == nil || first[index] == nil || values[processStartMetric] != first[index][processStartMetric] {
			continue
		}
		usage.KeyCount = max(usage.KeyCount, uint64(values["ledgerkv_keys"]))
		usage.SizeBytes = max(usage.SizeBytes, uint64(values[prefix+"size_bytes"]))
		usage.L0Sublevels = max(usage.L0Sublevels, int(values[prefix+"l0_sublevels"]))
		for name, value := range values {
			increases[name] += value - first[index][name]
		}
	}
	flushCount, flushBytes := increases[prefix+"flushes_total"], increases[prefix+"flush_bytes_total"]
	if flushCount <= 0 || flushBytes <= 0 {
		return nil
	}
	usage.WriteAmplification = 1 + increases[prefix+"compaction_bytes_total"]/flushBytes
	usage.FlushDuration = Milliseconds(1000 * increases[prefix+"flush_seconds_total"] / flushCount)
	return &usage
}
