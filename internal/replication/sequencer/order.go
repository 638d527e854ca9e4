package sequencer

import (
	"bytes"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
)

// An ordered request is compared with the highest decided number of its client. The speculative layer
// holds that number like a decision on the client's request 0, so it is evicted and pinned by the same rules.

// getLastNumberKey takes the output of appendRequestKey.
func getLastNumberKey(requestKey []byte) []byte {
	key := bytes.Clone(requestKey)
	clear(key[len(key)-requestNumberBytes:])
	return key
}

// loadLastNumber runs on the Prefetch stage.
func (p *preparedRequest) loadLastNumber(request *forward.Request, reader *entryReader) (err error) {
	if request.Order.IsOrdered {
		p.lastNumberKey = newLayerKey(getLastNumberKey(p.key.bytes))
		p.lastNumber, err = reader.committed.GetLastNumber(p.getClientKey())
	}
	return err
}

// getOutOfOrderResult discloses only committed state, so it needs no commit.
func (p *preparedRequest) getOutOfOrderResult() transaction.Result {
	return transaction.Result{Code: transaction.OutOfOrder, LastNumber: p.lastNumber}
}

// getLastNumber returns 0 unless request is ordered.
func (s *speculation) getLastNumber(request *preparedRequest) uint64 {
	if request.lastNumberKey.bytes == nil {
		return 0
	}
	speculative, _ := s.findDecision(request.lastNumberKey)
	return max(request.lastNumber, speculative.lastNumber)
}

// setLastNumber does nothing unless request is ordered.
func (b *batchBuilder) setLastNumber(request *preparedRequest, number uint64) {
	if request.lastNumberKey.bytes != nil {
		b.pending.sizeBytes += layerEntryOverheadBytes
		b.state.decisions.putEntry(b.state.decisions.allocateEntry(&b.pending.decisions, request.lastNumberKey, speculativeDecision{lastNumber: number, batch: b.pending}))
	}
}
