package sequencer

import (
	"encoding/binary"

	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// An ordered request is compared with the highest decided number of its client, whether or not that number's request was ordered. The
// speculative layer holds that number like a decision on the client's request 0, so it is evicted and pinned by the same rules.

// appendLastNumberKey takes the output of appendRequestKey.
func appendLastNumberKey(buffer, requestKey []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, requestKey[:len(requestKey)-requestNumberBytes]...), 0)
}

// loadLastNumber runs on the Prefetch stage.
func (p *preparedRequest) loadLastNumber(request *forward.Request, reader *entryReader) (err error) {
	if request.Order.IsOrdered {
		p.lastNumber, err = reader.committed.GetLastNumber(p.getClientKey())
	}
	return err
}

// getLastNumber includes the committed state only if request is ordered.
func (s *speculation) getLastNumber(request *preparedRequest) uint64 {
	if request.lastNumberKey.bytes == nil {
		return 0
	}
	speculative, _ := s.findDecision(request.lastNumberKey)
	return max(request.lastNumber, speculative.lastNumber)
}

// setLastNumber does nothing for a reserved request ID.
func (b *batchBuilder) setLastNumber(request *preparedRequest, number uint64) {
	if request.lastNumberKey.bytes != nil {
		b.pending.sizeBytes += layerEntryOverheadBytes
		b.state.decisions.putEntry(b.state.decisions.allocateEntry(&b.pending.decisions, request.lastNumberKey, speculativeDecision{lastNumber: number, batch: b.pending}))
	}
}

// replyAtCommit takes a reply that states the absence of a decision. A successor of this leader may have
// made that decision, unless the batch commits. The batch is therefore proposed even if it holds nothing else.
func (b *batchBuilder) replyAtCommit(origin ledger.NodeID, reply forward.Reply) {
	b.pending.waiters = append(b.pending.waiters, waiter{origin, reply})
}
