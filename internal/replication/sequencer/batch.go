package sequencer

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// layerEntryOverheadBytes is the memory of a speculative write or decision
// besides its payload.
const layerEntryOverheadBytes = 128

// batchBuilder allocates versions and assembles one Raft entry. It lives for
// one call of proposeBatch.
type batchBuilder struct {
	state   *speculation
	genesis *ledger.Genesis
	batch   transaction.Batch
	pending *pendingBatch
	// timeBound is 0 before cluster version 3.
	timeBound time.Duration
	// acceptWaiters are answered as soon as the batch is in the log.
	acceptWaiters    []waiter
	endsWithSnapshot bool
	holdsHandover    bool
}

func (s *speculation) startBatch(genesis *ledger.Genesis, term ledger.Term, wallTime ledger.Timestamp) *batchBuilder {
	s.time = max(s.time, wallTime)
	requestCount := min(s.countUnpacedRequests(), MaxBatchRecords)
	b := &s.builder
	*b = batchBuilder{
		state:   s,
		genesis: genesis,
		batch: transaction.Batch{
			BatchHeader: transaction.BatchHeader{Term: term, FirstVersion: s.lastVersion + 1, Time: s.time, RequestsSignature: s.signaturesRequested, RequestsFlush: s.flushRequested},
			Frames:      b.batch.Frames[:0],
			Decisions:   b.batch.Decisions[:0],
		},
		pending: &pendingBatch{waiters: make([]waiter, 0, requestCount)},
	}
	if s.clusterVersion >= ledger.ClusterVersion3 {
		b.timeBound, b.batch.DerivesDecisions = ledger.NewTimeBound(s.time, s.latestTime), true
	}
	switch {
	case s.checkpointNote != nil:
		b.appendRecord(&ledger.Record{Kind: ledger.KindCheckpoint, Payload: s.checkpointNote}, nil)
		b.holdsHandover = s.isHandover
	case s.membership != nil:
		// One system record per batch, since a snapshot record may follow it.
		b.appendRecord(&ledger.Record{Kind: ledger.KindMembership, Payload: s.membership}, nil)
		s.membership = nil
	case s.isUpgradeDue():
		// No request shares the batch, and no later entry shares its flush, so each has one cluster version.
		s.hasProposedUpgrade, b.batch.RequestsFlush = true, true
		b.appendRecord(&ledger.Record{Kind: ledger.KindUpgrade, Payload: s.upgrade.AppendPayload(nil)}, nil)
	case s.isCutDue(wallTime):
		b.appendCut()
	}
	s.signaturesRequested, s.flushRequested, s.checkpointNote = false, false, nil
	return b
}

func (b *batchBuilder) isEmpty() bool {
	return b.batch.RecordCount == 0 && len(b.batch.Decisions) == 0 && len(b.pending.waiters) == 0 && !b.batch.RequestsSignature && !b.batch.RequestsFlush
}

func (b *batchBuilder) isFull() bool {
	return b.endsWithSnapshot || b.state.hasProposedUpgrade || max(b.batch.RecordCount, len(b.batch.Decisions)) >= MaxBatchRecords || len(b.batch.Frames) >= maxBatchBytes
}

// decideRequest applies the request speculatively, refuses it or, with isVoid, records that
// it never executes. In each case the decision travels in the batch.
func (b *batchBuilder) decideRequest(request *preparedRequest, isVoid bool) speculativeDecision {
	outcome := transaction.Outcome{Fingerprint: request.fingerprint}
	record := ledger.Record{Kind: ledger.KindTransaction, Principal: request.Principal, ClientID: request.ClientID, RequestNumber: request.Number}
	if isVoid {
		outcome, record.Salt = transaction.VoidOutcome, b.state.salts.Uint64()
		b.appendRecord(&record, nil)
	} else if index := b.state.findFailedCondition(request); index >= 0 {
		outcome.ConditionIndex = uint32(index)
		outcome.RefusedAt = b.state.findRefusalVersion(request, outcome.ConditionIndex)
	} else {
		record.Writes, record.Salt = request.recordWrites, b.state.salts.Uint64()
		outcome.ID = b.appendRecord(&record, request.writeHashes)
	}
	b.batch.Decisions = append(b.batch.Decisions, transaction.Decision{Client: transaction.GetDecisionClient(request.Principal, request.getClientKey()), Number: request.keyNumber, Outcome: outcome})
	b.pending.sizeBytes += layerEntryOverheadBytes * (1 + len(request.Writes))
	decision := speculativeDecision{outcome: outcome, batch: b.pending}
	b.state.decisions.putEntry(b.state.decisions.allocateEntry(&b.pending.decisions, request.key, decision))
	b.pending.decisionCount++
	return decision
}

// appendRecord gives record the next version and applies its writes. The
// snapshot record follows in the same batch as its predecessor, so no election
// can come between them.
func (b *batchBuilder) appendRecord(record *ledger.Record, keyHashes []uint64) ledger.TransactionID {
	state := b.state
	state.lastVersion++
	record.ID = ledger.TransactionID{Term: b.batch.Term, Version: state.lastVersion}
	record.Time, record.TimeBound = b.batch.Time, b.timeBound
	for index := range record.Writes {
		state.applyWrite(record, &record.Writes[index], keyHashes[index])
	}
	b.batch.Frames = record.AppendFrame(b.batch.Frames)
	b.batch.RecordCount++
	if b.genesis.IsSnapshotVersion(state.lastVersion + 1) {
		b.endsWithSnapshot = true
		digest := state.completeDigest()
		b.appendRecord(&ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]}, nil)
	}
	return record.ID
}
