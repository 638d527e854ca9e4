package node

import (
	"context"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
)

const (
	clientPageRowCount = 10_000
	clientPageTimeout  = 30 * time.Second
)

// ListClients implements service.LedgerBackend.
func (s *ledgerService) ListClients(isSelected func(clientID string) bool) (keys []service.RequestKey, _ error) {
	current, err := s.node.getInstance()
	if err != nil {
		return nil, err
	}
	for page, isFirst := (store.ClientPage{}), true; isFirst || page.NextStart != nil; isFirst = false {
		start := page.NextStart
		ctx, cancel := context.WithTimeout(context.Background(), clientPageTimeout)
		page, err = queryStore(ctx, current, func(committed *store.Store) (store.ClientPage, error) {
			return committed.ListClients(start, clientPageRowCount, func(name string) bool {
				_, clientID, hasPrincipal := strings.Cut(name, forward.ClientKeySeparator)
				return hasPrincipal && isSelected(clientID)
			})
		})
		if cancel(); err != nil {
			return nil, err
		}
		for _, name := range page.Names {
			principal, clientID, _ := strings.Cut(name, forward.ClientKeySeparator)
			keys = append(keys, service.RequestKey{Principal: []byte(principal), ClientID: []byte(clientID)})
		}
	}
	return keys, nil
}

// GetRequestStates implements service.LedgerBackend.
func (s *ledgerService) GetRequestStates(ctx context.Context, keys []service.RequestKey) ([]transaction.RequestState, error) {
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
	return queryStore(ctx, current, func(committed *store.Store) (states []transaction.RequestState, err error) {
		states = make([]transaction.RequestState, len(numbers))
		for index := 0; index < len(numbers) && err == nil; index++ {
			if time.Now().After(deadline) {
				return nil, cluster.ErrTimeout
			}
			states[index], _, err = committed.GetOutcome(clientKeys[index], numbers[index])
		}
		return states, err
	})
}
