package node

import (
	"errors"
	"fmt"

	"golang.org/x/sync/singleflight"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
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
