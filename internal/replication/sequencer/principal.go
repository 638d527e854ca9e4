package sequencer

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// The entry node authorizes a request against its own, possibly lagging, state.
// The checks here keep the request from following a later change of its principal, or a pin of its certificate.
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

// listAuthorizationKeys returns the keys of which a write ends the authorization of request.
func listAuthorizationKeys(request *forward.Request, clusterVersion ledger.ClusterVersion) [][]byte {
	keys := [][]byte{transaction.GetPrincipalKey(request.Principal)}
	if hash := request.Credential.CertificateSHA256; hash != "" {
		return append(keys, transaction.GetPinKey(hash))
	} else if !request.Credential.IsStated && clusterVersion >= ledger.ClusterVersion3 {
		// The entry node has not yet applied the upgrade, and any change of principals may have pinned the request's certificate.
		return append(keys, []byte(transaction.PrincipalRevisionKey))
	}
	return keys
}

// announcePrincipal precedes loadPrincipal, so that its reads join those of the request's keys.
func announcePrincipal(request *forward.Request, systemVersion ledger.Version, clusterVersion ledger.ClusterVersion, reader *entryReader) {
	if mayBeOutdated(request, systemVersion) {
		for _, key := range listAuthorizationKeys(request, clusterVersion) {
			reader.AnnounceKey(key, nil)
		}
	}
}

// loadPrincipal runs on the Prefetch stage. systemVersion is that of the start of the prefetch.
func (p *preparedRequest) loadPrincipal(request *forward.Request, systemVersion ledger.Version, clusterVersion ledger.ClusterVersion, reader *entryReader) error {
	if !mayBeOutdated(request, systemVersion) {
		return nil
	}
	for _, key := range listAuthorizationKeys(request, clusterVersion) {
		entry, _, err := reader.GetSmallEntry(key)
		if err != nil {
			return err
		}
		p.principalVersion = max(p.principalVersion, entry.ID.Version)
	}
	return nil
}

// hasPrincipalChanged reports whether one of listAuthorizationKeys was written after the request was authorized.
func (s *speculation) hasPrincipalChanged(request *forward.Request, prepared *preparedRequest) bool {
	if !mayBeOutdated(request, s.lastSystemWrite.version) {
		return false
	}
	version := prepared.principalVersion
	for _, key := range listAuthorizationKeys(request, s.clusterVersion) {
		if write := s.writes.findEntry(newLayerKey(key)); write != nil {
			version = max(version, write.value.entry.ID.Version)
		}
	}
	return version > request.AuthorizedAt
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
