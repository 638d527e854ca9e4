package node

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// StartWatcher implements service.LedgerBackend. A node that is cut off accepts no watcher.
func (s *ledgerService) StartWatcher(ctx context.Context, filter watch.Filter, after *ledger.Cursor) (*watch.Watcher, error) {
	current, err := s.node.waitUntilCurrent(ctx)
	if err == nil && after != nil {
		if err := current.replica.GetGenesis().CheckCursor(*after); err != nil {
			return nil, cursorError{err}
		}
		err = current.waitUntilCommitted(ctx, after.TransactionID)
	}
	if err != nil {
		return nil, err
	}
	if first := current.replica.GetGenesis().GetFirstAvailableVersion(); after != nil && after.TransactionID.Version+1 < first {
		return nil, fmt.Errorf("%w: the watch starts after %s, and the restore that created this ledger had no records before version %d", cluster.ErrHistoryUnavailable, after, first)
	}
	lastID := current.replica.GetChunks().GetConfirmedID()
	if after == nil {
		after = &ledger.Cursor{TransactionID: lastID}
	}
	return s.hub.AddWatcher(filter, after.TransactionID, lastID.Version)
}

// cursorError is cluster.ErrTransactionInvalid with the text of its cause, since the ID itself may be committed here.
type cursorError struct{ error }

func (cursorError) Unwrap() error { return cluster.ErrTransactionInvalid }

// ReadFrames implements watch.Source.
func (s *ledgerService) ReadFrames(first ledger.Version, maxBytes int) (frames []byte, err error) {
	current, err := s.node.getInstance()
	if err != nil {
		return nil, err
	}
	err = s.readChunks(current, func(*chunkstore.Store) (err error) {
		frames, err = current.replica.ReadConfirmedFrames(first, maxBytes)
		return err
	})
	return frames, err
}

// GetFirstLocalVersion implements watch.Source. It returns 0 while no replica is open, when every read fails at once.
func (s *ledgerService) GetFirstLocalVersion() ledger.Version {
	if current := s.node.instance.Load(); current != nil {
		return current.replica.GetChunks().GetFirstLocalVersion()
	}
	return 0
}

// WaitForVersion implements watch.Source.
func (s *ledgerService) WaitForVersion(version ledger.Version, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	current, err := s.node.getInstance()
	if err != nil {
		return err
	}
	return current.waitForVersion(ctx, version)
}

// ConfirmCurrent implements watch.Source.
func (s *ledgerService) ConfirmCurrent(deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	_, err := s.node.waitUntilCurrent(ctx)
	if refusal := s.node.succession.GetView().CheckServing(); err == nil && refusal != nil {
		return fmt.Errorf("%w: %s", cluster.ErrUnavailable, refusal.Error())
	}
	return err
}

func (s *ledgerService) listCollectors() []prometheus.Collector {
	newGauge := func(name, help string, getValue func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Name: name, Help: help}, func() float64 { return float64(getValue()) })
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
