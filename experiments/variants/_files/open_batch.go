package sequencer

import "hubbard.example/ledgerkv/ledger"

// This variant evaluates small requests while the previous batch replicates, so that only Propose follows its commit.
// A term change can then fall between the allocation of a version and Propose. The rollback discards the open batch,
// but the product keeps the two in one call. journal/decisions/241 has the gain.

// openBatch returns the batch that earlier rounds have begun, or a new one.
func (s *Sequencer) openBatch(wallTime ledger.Timestamp) *batchBuilder {
	state := s.speculation
	if !state.hasOpenBatch {
		state.startBatch(s.options.Genesis, s.fence.Term, wallTime)
	}
	state.hasOpenBatch = true
	return &state.builder
}

// closeBatch returns the batch to complete and propose.
func (s *Sequencer) closeBatch(wallTime ledger.Timestamp) *batchBuilder {
	builder := s.openBatch(wallTime)
	s.speculation.hasOpenBatch = false
	return builder
}

func (s *Sequencer) evaluateAhead(wallTime ledger.Timestamp) {
	state := s.speculation
	if len(state.ready[priorityBulk]) > 0 {
		return
	}
	for builder := s.openBatch(wallTime); state.selectReadyQueue() != nil && !builder.isFull() && state.advanceCost < s.getAdvanceLimit(); {
		s.evaluateNextRequest(builder)
	}
}
