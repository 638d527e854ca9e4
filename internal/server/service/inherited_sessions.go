package service

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/singleflight"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// At cluster version 2, a session in a restored ledger takes that ledger's tag, under which its outcomes from before the restore
// would not be found. Only a session without such outcomes is therefore served. No later request adds one, so they are read once.

// inheritedSessions holds the hashes of the sessions that the request table has under another tag or none. It is usually empty.
type inheritedSessions struct {
	hashes atomic.Pointer[map[uint64]bool]
	loads  singleflight.Group
}

// isInheritedSession takes the name that ClassifyClientID returns.
func (s *Service) isInheritedSession(call *Call, name []byte) (bool, *Error) {
	if s.inheritedSessions.hashes.Load() == nil {
		call.detachTask()
		// The store of a new member may still lack the restored state.
		_, err := s.backend.GetItems(call, nil, 0, Consistency{})
		if err == nil {
			select {
			case result := <-s.inheritedSessions.loads.DoChan("", func() (any, error) { return nil, s.loadInheritedSessions() }):
				err = result.Err
			case <-call.Done():
				return false, NewError(CodeUnavailable, "this node is still reading the sessions from before the restore; send the same request again")
			}
		}
		if err != nil {
			return false, NewError(CodeUnavailable, "this node could not read the sessions from before the restore: %s", s.ConvertError(err).Message)
		}
	}
	return (*s.inheritedSessions.hashes.Load())[xxhash.Sum64(name)], nil
}

// loadInheritedSessions outlasts the request that starts it, since a large table may take longer than any timeout.
func (s *Service) loadInheritedSessions() error {
	tag := []byte(ledger.GetClientTag(s.genesis.LedgerID))
	clientKeys, err := s.ledger.SelectClients(context.Background(), func(clientKey []byte) bool {
		principal, clientID, _ := bytes.Cut(clientKey, []byte(transaction.ClientKeySeparator))
		kind, _ := transaction.ClassifyClientID(clientID)
		return kind == transaction.SessionClient && !bytes.HasSuffix(clientID, tag) && !bytes.HasPrefix(principal, []byte(transaction.ClaimPrincipal))
	})
	if err != nil {
		return err
	}
	hashes := map[uint64]bool{}
	for _, clientKey := range clientKeys {
		_, clientID, _ := bytes.Cut([]byte(clientKey), []byte(transaction.ClientKeySeparator))
		_, name := transaction.ClassifyClientID(clientID)
		hashes[xxhash.Sum64(name)] = true
	}
	s.inheritedSessions.hashes.Store(&hashes)
	return nil
}
