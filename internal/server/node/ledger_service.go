package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/singleflight"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerService implements service.LedgerBackend and watch.Source.
type ledgerService struct {
	// timeBarriers lets concurrent reads share one call of commitTimeBarrier.
	timeBarriers singleflight.Group

	node *Node
	hub  *watch.Hub
	// damageReports passes damaged chunks to the maintainer. Further reports are dropped while it is full.
	damageReports chan readDamage
}

type readDamage struct {
	source *instance
	err    *chunkstore.DamageError
}

func newLedgerService(n *Node) *ledgerService {
	s := &ledgerService{node: n, damageReports: make(chan readDamage, 1)}
	limits, shares := watch.DefaultLimits, n.admission.GetLimits()
	limits.MaxWatchers, limits.TotalBytes = shares.WatcherCount, shares.WatchBytes
	limits.Budget = n.admission.GetBudgets().Watches
	s.hub = watch.NewHub(s, limits)
	return s
}

// readChunks calls read while the replica is open. Another node can answer in place of a damaged one.
func (s *ledgerService) readChunks(current *instance, read func(*chunkstore.Store) error) error {
	err := current.useReplica(func() error { return read(current.replica.GetChunks()) })
	if damage, isDamaged := errors.AsType[*chunkstore.DamageError](err); isDamaged {
		select {
		case s.damageReports <- readDamage{source: current, err: damage}:
		default:
		}
		return fmt.Errorf("%w: its chunk %s is damaged and will be repaired", cluster.ErrUnavailable, damage.FileName)
	}
	return err
}

// readChunksFrom is readChunks for a client's read of versions from first.
func (s *ledgerService) readChunksFrom(ctx context.Context, current *instance, first ledger.Version, read func(*chunkstore.Store) error) error {
	var slot admission.Slot
	defer slot.Release()
	if err := current.admitChunkRead(ctx, &slot, first, nil); err != nil {
		return err
	}
	return s.readChunks(current, read)
}

// admitChunkRead makes slot cover the descriptors and buffers of a read from version first, unless ctx has ended.
func (i *instance) admitChunkRead(ctx context.Context, slot *admission.Slot, first ledger.Version, freeBuffers func()) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w while reading the ledger at version %d", cluster.ErrTimeout, first)
	}
	if first < i.replica.GetChunks().GetFirstLocalVersion() {
		return slot.Acquire(ctx, admission.RemoteReaders, freeBuffers)
	}
	return slot.Acquire(ctx, admission.Workers, freeBuffers)
}
