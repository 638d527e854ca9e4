package store

import (
	"cmp"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// parameters decide the flush points, the retained snapshot files and the request
// table. All replicas need equal ones, so those of a released cluster version never change.
type parameters struct {
	// flushBytes is the cost of the entries after which a flush point occurs even without a snapshot record.
	flushBytes int
	// flushWriteCount puts and deletes also cause one. Replaying a small write takes far longer than its bytes suggest.
	flushWriteCount uint32
	// flushChunkCount, unless 0, lowers flushBytes to that many chunks. A replay opens each chunk that it passes.
	flushChunkCount int
	// An entry costs its frames and client IDs, and these fixed amounts.
	entryCostBytes, decisionCostBytes int
	requestLimits                     requesttable.Limits
	baseCadence                       snapshot.Cadence
}

var version1Parameters = parameters{
	flushBytes:        64 << 20,
	flushWriteCount:   math.MaxUint32,
	entryCostBytes:    256,
	decisionCostBytes: 24,
	requestLimits:     requesttable.DefaultLimits,
	baseCadence:       snapshot.Cadence{IntervalFlushes: snapshot.BaseIntervalFlushes, OverlapFlushes: snapshot.BaseOverlapFlushes},
}

var parametersByVersion = [ledger.MaxClusterVersion + 1]parameters{
	ledger.ClusterVersion1: version1Parameters,
	ledger.ClusterVersion2: getVersion2Parameters(),
	ledger.ClusterVersion3: getVersion2Parameters(),
}

func getVersion2Parameters() parameters {
	p := version1Parameters
	p.flushWriteCount, p.flushChunkCount = 200_000, 1024
	p.requestLimits.MaxTimeStep, p.requestLimits.DatedLifetime = time.Hour, ledger.DatedClientLifetime
	return p
}

// getParameters returns the parameters of version, with a test's overrides.
func (o Options) getParameters(version ledger.ClusterVersion) parameters {
	p := parametersByVersion[version]
	if limitBytes := p.flushChunkCount * int(o.Genesis.ChunkSizeBytes); limitBytes > 0 {
		p.flushBytes = min(p.flushBytes, limitBytes)
	}
	p.flushBytes, p.requestLimits = cmp.Or(o.FlushBytes, p.flushBytes), cmp.Or(o.RequestLimits, p.requestLimits)
	p.requestLimits.HasClientKinds = version >= ledger.ClusterVersion3
	return p
}

func (p parameters) computeCostBytes(batch *transaction.Batch) int {
	if batch == nil {
		return p.entryCostBytes
	}
	costBytes := p.entryCostBytes + len(batch.Frames)
	for index := range batch.Decisions {
		costBytes += p.decisionCostBytes + len(batch.Decisions[index].Client)
	}
	return costBytes
}
