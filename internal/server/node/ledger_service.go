package node

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// maxChunkReads bounds the threads and buffers that history reads and proofs occupy.
const maxChunkReads = 32

// ledgerService implements service.LedgerBackend and watch.Source.
type ledgerService struct {
	node *Node
	hub  *watch.Hub
	// A slot is held per block or proof, so that a long search delays no short
	// one. Pruned versions have their own, so that a slow archive delays no local read.
	localSlots, archiveSlots chan struct{}
	// damageReports passes damaged chunks to the maintainer. Further reports are dropped while it is full.
	damageReports chan readDamage
}

type readDamage struct {
	source *instance
	err    *chunkstore.DamageError
}

func newLedgerService(n *Node) *ledgerService {
	s := &ledgerService{node: n, damageReports: make(chan readDamage, 1)}
	s.localSlots, s.archiveSlots = make(chan struct{}, maxChunkReads), make(chan struct{}, maxChunkReads)
	s.hub = watch.NewHub(s, watch.DefaultLimits)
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

// readChunksFrom is readChunks for a read of versions from first. It starts by deadline, or not at all.
func (s *ledgerService) readChunksFrom(ctx context.Context, current *instance, first ledger.Version, read func(*chunkstore.Store) error) error {
	slots := s.localSlots
	if first < current.replica.GetChunks().GetFirstLocalVersion() {
		slots = s.archiveSlots
	}
	if !acquireSlot(ctx, slots) {
		return fmt.Errorf("%w while reading the ledger at version %d", cluster.ErrTimeout, first)
	}
	defer func() { <-slots }()
	return s.readChunks(current, read)
}

func acquireSlot(ctx context.Context, slots chan<- struct{}) bool {
	if ctx.Err() != nil {
		return false
	}
	// History takes a slot for each item, so the common case starts no timer.
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
