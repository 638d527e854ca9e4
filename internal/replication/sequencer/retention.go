package sequencer

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// A cut removes keys without writing them, so neither the layer nor the validation of a finding sees it. Each result of
// a lookup therefore carries its version, and the evaluation compares that with the cuts of the speculative state.

// isCutDue is false in a fenced ledger, which gets no further transaction, and while the age of a key is in doubt.
func (s *speculation) isCutDue(wallTime ledger.Timestamp) bool {
	state, recordTime := s.retention.State, max(s.time, wallTime)
	return state != nil && !s.isFenced && state.GetNextCutTime() <= recordTime && state.IsCutSafe(recordTime, s.ages, s.now)
}

// appendCut appends the record that removes the buckets which are due at the batch's time.
func (b *batchBuilder) appendCut() {
	state := b.state
	state.completeDigest() // The buckets need the deferred hashes too.
	write := state.retention.State.BuildCutWrite(b.batch.Time)
	record := ledger.Record{Kind: ledger.KindTransaction, Principal: []byte(ledger.RetentionPrincipal), Salt: state.salts.Uint64(), Writes: []ledger.Write{write}}
	b.appendRecord(&record, []uint64{newLayerKey(write.Key).hash})
}

// applyRetention follows each speculative write. hash is zero for a delete and for a deferred hash.
func (s *speculation) applyRetention(record *ledger.Record, write *ledger.Write, hash ledger.Hash) {
	change, err := s.retention.ApplyWrite(record, write, hash)
	if err != nil {
		// Every replica would stop at this record.
		panic(fmt.Sprintf("record %s contradicts the leader's own retention state: %v", record.ID, err))
	} else if change == nil {
		return
	}
	s.partialDigest.SubtractHash(ledger.Hash(change.RemovedDigest))
}

// hideExpiredEntries turns each expired put that request depends on into a delete at its own version.
func (s *speculation) hideExpiredEntries(request *preparedRequest) {
	cuts := s.retention.State.GetCuts()
	if len(cuts) == 0 {
		return
	}
	hideLayerEntry := func(key layerKey) {
		if write := s.writes.findEntry(key); write != nil && cuts.IsExpired(key.bytes, write.value.entry.ID.Version) {
			write.value = speculativeWrite{entry: transaction.Entry{ID: write.value.entry.ID, Deleted: true}, isEvicted: write.value.isEvicted}
		}
	}
	for index := range request.Conditions {
		condition, result := &request.Conditions[index], &request.conditionResults[index]
		if hideLayerEntry(layerKey{condition.Key, request.conditionHashes[index]}); cuts.IsExpired(condition.Key, result.Version) {
			result.Holds = condition.IsSatisfiedBy(transaction.Entry{})
		}
	}
	for index := range request.recordWrites {
		write := &request.recordWrites[index]
		if hideLayerEntry(layerKey{write.Key, request.writeHashes[index]}); cuts.IsExpired(write.Key, write.PreviousVersion) {
			write.Replaces, write.ReplacedHash = false, ledger.Hash{}
		}
	}
	for index := range request.additions {
		addition := &request.additions[index]
		if write := &request.Writes[addition.writeIndex]; cuts.IsExpired(write.Key, addition.version) {
			addition.sum, addition.failure = write.Add.ComputeSum(transaction.Entry{})
		}
	}
}
