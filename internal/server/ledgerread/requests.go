package ledgerread

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

var errVisitEnded = errors.New("the visitor accepts no further record")

// VisitRecords implements service.LedgerBackend.
func (s *Service) VisitRecords(ctx context.Context, first, last ledger.Version, visit func(*ledger.Record) bool) error {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return err
	}
	source, release := s.newSourceFactory(ctx, current)()
	defer release()
	var record ledger.Record
	err = source(first, last, func(body []byte) error {
		if err := record.DecodeBody(body); err != nil {
			return err
		} else if !visit(&record) {
			return errVisitEnded
		}
		return nil
	})
	if errors.Is(err, errVisitEnded) {
		return nil
	}
	return err
}

// HasOutcomeBefore implements service.LedgerBackend.
func (s *Service) HasOutcomeBefore(ctx context.Context, clientKeys [][]byte, number uint64, version ledger.Version) (bool, error) {
	current, err := s.Replicas.GetInstance()
	if err == nil {
		err = current.WaitUntilReadable(ctx, service.Consistency{})
	}
	if err != nil {
		return false, err
	}
	return instance.QueryStore(ctx, current, func(committed *store.Store) (bool, error) {
		for _, clientKey := range clientKeys {
			if state, outcome, err := committed.GetOutcome(clientKey, number); err != nil || state == transaction.RequestDecided && outcome.ID.Version < version {
				return err == nil, err
			}
		}
		return false, nil
	})
}

// VisitKeyDecisions implements service.LedgerBackend.
func (s *Service) VisitKeyDecisions(ctx context.Context, minID ledger.TransactionID, clientKeys [][]byte, visit func(int, ledger.TransactionID, time.Time)) error {
	current, err := s.Replicas.GetInstance()
	if err == nil {
		err = current.WaitUntilReadable(ctx, service.Consistency{Session: true, MinID: minID})
	}
	if err != nil {
		return err
	}
	decisions, err := instance.QueryStore(ctx, current, func(committed *store.Store) (decisions []store.KeyDecision, err error) {
		decisions = make([]store.KeyDecision, len(clientKeys))
		for index := 0; index < len(clientKeys) && err == nil; index++ {
			decisions[index], err = committed.GetKeyDecision(clientKeys[index])
		}
		return decisions, err
	})
	for index, decision := range decisions {
		if err == nil && decision.Exists {
			visit(index, decision.ID, decision.Time.GetTime())
		}
	}
	return err
}

// FindKeyHorizon implements service.LedgerBackend. A store that lags gives a lower version.
func (s *Service) FindKeyHorizon(ctx context.Context) (ledger.Version, error) {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return 0, err
	}
	var position store.Position
	var limit ledger.Timestamp
	if err := current.ReadStore(func(committed *store.Store) error {
		position = committed.GetPosition()
		limit = committed.GetOldestKeyTime(position) - 1
		return nil
	}); err != nil {
		return 0, err
	}
	source, release := s.newSourceFactory(ctx, current)()
	defer release()
	// A time in the local chunks needs no archive.
	lastVersion, firstLocal := position.LastID.Version, current.Replica.GetChunks().GetFirstLocalVersion()
	id, err := history.FindLastID(source, firstLocal, lastVersion, limit)
	if err == nil && id.IsZero() {
		id, err = history.FindLastID(source, current.Replica.GetGenesis().GetFirstAvailableVersion(), min(firstLocal-1, lastVersion), limit)
	}
	// Keys expire by batch times, so the true time of a record does not matter.
	if errors.Is(err, ledger.ErrTimeUncertain) || errors.Is(err, cluster.ErrHistoryUnavailable) {
		err = nil
	}
	return id.Version, err
}

// SelectClients implements service.LedgerBackend.
func (s *Service) SelectClients(ctx context.Context, isSelected func(clientKey []byte) bool) ([]string, error) {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return nil, err
	}
	return instance.QueryStore(ctx, current, func(committed *store.Store) ([]string, error) { return committed.SelectClients(isSelected, ctx.Err) })
}
