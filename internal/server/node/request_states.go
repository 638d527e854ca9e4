package node

import (
	"context"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// GetRequestStates implements service.LedgerBackend.
func (s *ledgerService) GetRequestStates(ctx context.Context, keys []service.RequestKey) ([]transaction.RequestState, error) {
	current, err := s.node.waitUntilCurrent(ctx)
	if err != nil {
		return nil, err
	}
	client := admission.GetClient(ctx)
	if err := client.Acquire(ctx, admission.StoreReads, 1); err != nil {
		return nil, err
	}
	defer client.Release(admission.StoreReads, 1)
	states := make([]transaction.RequestState, len(keys))
	return states, current.readStore(func(committed *store.Store) (err error) {
		var clientKey []byte
		for index := 0; index < len(keys) && err == nil; index++ {
			if ctx.Err() != nil {
				return cluster.ErrTimeout
			}
			clientKey = (&forward.Request{Principal: keys[index].Principal, ClientID: keys[index].ClientID}).AppendClientKey(clientKey[:0])
			states[index], _, err = committed.GetOutcome(clientKey, keys[index].Number)
		}
		return err
	})
}
