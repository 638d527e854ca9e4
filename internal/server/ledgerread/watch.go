package ledgerread

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// StartWatcher implements service.LedgerBackend. A node that is cut off accepts no watcher.
func (s *Service) StartWatcher(ctx context.Context, filter watch.Filter, after *ledger.Cursor) (*watch.Watcher, error) {
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = s.Succession.GetView().CheckServing()
	}
	if err == nil && after != nil {
		if err := current.Replica.GetGenesis().CheckCursor(*after); err != nil {
			return nil, cursorError{err}
		}
		err = current.WaitUntilCommitted(ctx, after.TransactionID)
	}
	if err != nil {
		return nil, err
	}
	if first := current.Replica.GetGenesis().GetFirstAvailableVersion(); after != nil && after.TransactionID.Version+1 < first {
		return nil, fmt.Errorf("%w: the watch starts after %s, and the restore that created this ledger had no records before version %d", cluster.ErrHistoryUnavailable, after, first)
	}
	lastID := current.Replica.GetChunks().GetConfirmedID()
	// A fence may have arrived meanwhile, and its final record is in no successor.
	if err := s.Succession.GetView().CheckServing(); err != nil {
		return nil, err
	}
	if after == nil {
		after = &ledger.Cursor{TransactionID: lastID}
	}
	return s.hub.AddWatcher(filter, after.TransactionID, lastID.Version)
}

// cursorError is cluster.ErrTransactionInvalid with the text of its cause, since the ID itself may be committed here.
type cursorError struct{ error }

func (cursorError) Unwrap() error { return cluster.ErrTransactionInvalid }

// ReadFrames implements watch.Source.
func (s *Service) ReadFrames(first ledger.Version, maxBytes int) (frames []byte, err error) {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return nil, err
	}
	err = current.ReadChunks(func(*chunkstore.Store) (err error) {
		frames, err = current.Replica.ReadConfirmedFrames(first, maxBytes)
		return err
	})
	return frames, err
}

// GetFirstLocalVersion implements watch.Source. It returns 0 while no replica is open, when every read fails at once.
func (s *Service) GetFirstLocalVersion() ledger.Version {
	if current := s.Replicas.Load(); current != nil {
		return current.Replica.GetChunks().GetFirstLocalVersion()
	}
	return 0
}

// WaitForVersion implements watch.Source.
func (s *Service) WaitForVersion(version ledger.Version, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return err
	}
	return current.WaitForVersion(ctx, version)
}

// ConfirmCurrent implements watch.Source.
func (s *Service) ConfirmCurrent(deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	_, err := s.Replicas.WaitUntilCurrent(ctx)
	if refusal := s.Succession.GetView().CheckServing(); err == nil && refusal != nil {
		return fmt.Errorf("%w: %s", cluster.ErrUnavailable, refusal.Error())
	}
	return err
}

// IsFenced implements watch.Source.
func (s *Service) IsFenced() bool {
	view := s.Succession.GetView()
	return view.FencedFor != "" || view.Successor != nil
}

// ListCollectors returns the gauges of the watches.
func (s *Service) ListCollectors() []prometheus.Collector {
	newGauge := func(name, help string, getValue func() int) prometheus.Collector {
		return metric.NewGauge(name, help, func() float64 { return float64(getValue()) })
	}
	return []prometheus.Collector{
		newGauge("watchers", "Open watches.", func() int {
			watcherCount, _ := s.hub.GetUsage()
			return watcherCount
		}),
		newGauge("watch_unsent_bytes", "Bytes of events that watchers have not yet received.", func() int {
			_, unsentBytes := s.hub.GetUsage()
			return unsentBytes
		}),
	}
}
