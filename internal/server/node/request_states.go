package node

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// GetRequestStates implements service.LedgerBackend.
func (s *ledgerService) GetRequestStates(ctx context.Context, keys []service.RequestKey) ([]transaction.RequestState, error) {
	return queryRequestTable(ctx, s, keys, func(committed *store.Store, client []byte, number uint64) (transaction.RequestState, error) {
		state, _, err := committed.GetOutcome(client, number)
		return state, err
	})
}

// HasClients implements service.LedgerBackend.
func (s *ledgerService) HasClients(ctx context.Context, keys []service.RequestKey) ([]bool, error) {
	return queryRequestTable(ctx, s, keys, func(committed *store.Store, client []byte, _ uint64) (bool, error) {
		return committed.HasClient(client)
	})
}

// queryRequestTable returns the result of queryRow for each key.
func queryRequestTable[T any](ctx context.Context, s *ledgerService, keys []service.RequestKey, queryRow func(*store.Store, []byte, uint64) (T, error)) ([]T, error) {
	current, err := s.node.getInstance()
	if err != nil {
		return nil, err
	}
	consistency := service.Consistency{Session: true}
	if genesis := current.replica.GetGenesis(); genesis != nil && genesis.Parent != nil {
		consistency.MinID = genesis.Parent.TransactionID
	}
	if err := current.waitUntilReadable(ctx, consistency); err != nil {
		return nil, err
	}
	client := admission.GetClient(ctx)
	if err := client.Acquire(ctx, admission.StoreReads, 1); err != nil {
		return nil, err
	}
	defer client.Release(admission.StoreReads, 1)
	clientKeys, numbers := make([][]byte, len(keys)), make([]uint64, len(keys))
	for index, key := range keys {
		clientKeys[index], numbers[index] = (&forward.Request{Principal: key.Principal, ClientID: key.ClientID}).AppendClientKey(nil), key.Number
	}
	// The lookups may outlive the request, whose context is then reused.
	deadline := getDeadline(ctx)
	return queryStore(ctx, current, func(committed *store.Store) (results []T, err error) {
		results = make([]T, len(numbers))
		for index := 0; index < len(numbers) && err == nil; index++ {
			if time.Now().After(deadline) {
				return nil, cluster.ErrTimeout
			}
			results[index], err = queryRow(committed, clientKeys[index], numbers[index])
		}
		return results, err
	})
}
