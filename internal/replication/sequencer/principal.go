package sequencer

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// The entry node authorizes a request against its own, possibly lagging, state.
// The checks here keep the request from following a later change of its principal.
// Unless some principal has changed since then, each is one comparison.

// systemWrite is the last write of any system key.
type systemWrite struct {
	// version starts as an upper bound: that of the base.
	version ledger.Version
	// batch is nil if the write precedes the base.
	batch *pendingBatch
}

func mayBeOutdated(request *forward.Request, systemVersion ledger.Version) bool {
	return request.AuthorizedAt != 0 && request.AuthorizedAt < systemVersion
}

// loadPrincipal runs on the Prefetch stage. systemVersion is that of the start of the prefetch.
func (p *preparedRequest) loadPrincipal(request *forward.Request, systemVersion ledger.Version, reader *entryReader) error {
	if !mayBeOutdated(request, systemVersion) {
		return nil
	}
	entry, _, err := reader.getSmallEntry(transaction.GetPrincipalKey(request.Principal))
	p.principalVersion = entry.ID.Version
	return err
}

// hasPrincipalChanged reports whether the record of the request's principal was written after it was authorized.
func (s *speculation) hasPrincipalChanged(request *forward.Request, prepared *preparedRequest) bool {
	if !mayBeOutdated(request, s.lastSystemWrite.version) {
		return false
	}
	var speculative speculativeWrite
	if write := s.writes.findEntry(newLayerKey(transaction.GetPrincipalKey(request.Principal))); write != nil {
		speculative = write.value
	}
	return max(prepared.principalVersion, speculative.entry.ID.Version) > request.AuthorizedAt
}

// refuseOutdatedRequest answers once the change has committed. No copy of the
// request can commit after that, so the refusal needs no row in the request table.
func (s *Sequencer) refuseOutdatedRequest(origin ledger.NodeID, reply forward.Reply) {
	reply.Result.Code = transaction.PrincipalChanged
	if batch := s.speculation.lastSystemWrite.batch; batch != nil && !batch.committed {
		batch.waiters = append(batch.waiters, waiter{origin, reply})
	} else {
		s.options.Reply(origin, reply)
	}
}
