package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/api"
	"hubbard.example/ledgerkv/internal/chunkstore"
	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/history"
	"hubbard.example/ledgerkv/internal/store"
	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/internal/watch"
	"hubbard.example/ledgerkv/ledger"
)

// maxChunkReads bounds the threads and buffers that history reads and proofs occupy.
const maxChunkReads = 32

// ledgerService implements api.LedgerBackend and watch.Source.
type ledgerService struct {
	node *Node
	hub  *watch.Hub
	// A slot is held per block or proof, so that a long search delays no short
	// one. Pruned versions have their own, so that a slow archive delays no local read.
	localSlots, archiveSlots chan struct{}
	// damages passes damaged chunks to the maintainer. Further reports are dropped while it is full.
	damages chan readDamage
}

type readDamage struct {
	source *instance
	err    *chunkstore.DamageError
}

func newLedgerService(n *Node) *ledgerService {
	s := &ledgerService{node: n, damages: make(chan readDamage, 1)}
	s.localSlots, s.archiveSlots = make(chan struct{}, maxChunkReads), make(chan struct{}, maxChunkReads)
	s.hub = watch.NewHub(s, watch.DefaultLimits)
	return s
}

// reportReadDamage starts the repair of the chunks that clients' reads find damaged.
func (m *maintainer) reportReadDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case damage := <-m.ledger.damages:
			if damage.source == m.current {
				m.reportChunkDamage(damage.err)
			}
		}
	}
}

// readChunks calls read while the replica is open. Another node can answer in place of a damaged one.
func (s *ledgerService) readChunks(current *instance, read func(*chunkstore.Store) error) error {
	err := current.useReplica(func() error { return read(current.replica.GetChunks()) })
	if damage, isDamaged := errors.AsType[*chunkstore.DamageError](err); isDamaged {
		select {
		case s.damages <- readDamage{source: current, err: damage}:
		default:
		}
		return fmt.Errorf("%w: its chunk %s is damaged and will be repaired", cluster.ErrUnavailable, damage.FileName)
	}
	return err
}

// readChunksFrom is readChunks for a read of versions from first. It starts by deadline, or not at all.
func (s *ledgerService) readChunksFrom(current *instance, first ledger.Version, deadline time.Time, read func(*chunkstore.Store) error) error {
	slots := s.localSlots
	if first < current.replica.GetChunks().GetFirstLocalVersion() {
		slots = s.archiveSlots
	}
	if !acquireSlot(slots, time.Until(deadline)) {
		return fmt.Errorf("%w while reading the ledger at version %d", cluster.ErrTimeout, first)
	}
	defer func() { <-slots }()
	return s.readChunks(current, read)
}

func acquireSlot(slots chan<- struct{}, timeout time.Duration) bool {
	if timeout <= 0 {
		return false
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(timeout):
		return false
	}
}

// waitForVersion blocks until the chunks hold version. The store receives each batch before them.
func (i *instance) waitForVersion(version ledger.Version, deadline time.Time) error {
	if i.replica.GetChunks().GetLastID().Version >= version {
		return nil
	}
	// No term exceeds this one, so only the version decides the read.
	return i.waitUntilReadable(api.Consistency{Session: true, MinID: ledger.TransactionID{Term: math.MaxUint64, Version: version}}, deadline)
}

// waitUntilCommitted blocks until the store holds id, or it is invalid or names no record of this ledger.
func (i *instance) waitUntilCommitted(id ledger.TransactionID, deadline time.Time) error {
	if genesis := i.replica.GetGenesis(); genesis.IsAncestorID(id) {
		return fmt.Errorf("%w in this ledger: %s precedes the restore from ledger %s at %s, which holds the earlier records",
			cluster.ErrTransactionInvalid, id, genesis.Parent.LedgerID, genesis.Parent.TransactionID)
	}
	if err := i.waitUntilReadable(api.Consistency{Session: true, MinID: id}, deadline); errors.Is(err, cluster.ErrTimeout) {
		return fmt.Errorf("%w: %s is not committed on this node", err, id)
	} else if err != nil {
		return err
	}
	return i.readStore(func(committed *store.Store) error {
		status, err := committed.GetTransactionStatus(id)
		if err == nil && status != transaction.StatusCommitted {
			err = fmt.Errorf("%w: %s", cluster.ErrTransactionInvalid, id)
		}
		return err
	})
}

// VisitHistory implements api.LedgerBackend.
func (s *ledgerService) VisitHistory(query api.HistoryQuery, deadline time.Time, visit history.Visitor) (ledger.TransactionID, error) {
	current, err := s.node.getInstance()
	if err == nil && query.Bound != nil {
		err = current.waitUntilCommitted(*query.Bound, deadline)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	// The entry is read last, so no write up to ReadAt follows it.
	var latest transaction.Entry
	page, err := s.node.readPage(query.Consistency, deadline, func(committed *store.Store) (page transaction.Page, err error) {
		if committed != current.replica.GetStore() {
			return page, fmt.Errorf("%w: it has reopened its data directory", cluster.ErrUnavailable)
		}
		page.ReadAt = committed.GetPosition().LastID
		latest, err = committed.GetEntry(query.Key)
		return page, err
	})
	if err == nil {
		err = current.waitForVersion(latest.ID.Version, deadline)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	selection := history.Query{Key: query.Key, LatestVersion: latest.ID.Version, MaxVersion: page.ReadAt.Version}
	if query.Bound != nil {
		if selection.MaxVersion = query.Bound.Version; !query.IncludesBound {
			selection.MaxVersion--
		}
	}
	reader := current.replica.GetChunks().NewRecordReader()
	defer reader.Close()
	return page.ReadAt, history.VisitWrites(func(first, last ledger.Version, visitBody func([]byte) error) error {
		return s.readChunksFrom(current, first, deadline, func(*chunkstore.Store) error { return reader.VisitBodies(first, last, visitBody) })
	}, selection, visit)
}

// ReadRecord implements api.LedgerBackend.
func (s *ledgerService) ReadRecord(id ledger.TransactionID, deadline time.Time) (body []byte, err error) {
	current, err := s.node.getInstance()
	if err == nil {
		err = current.waitUntilCommitted(id, deadline)
	}
	if err == nil {
		err = current.waitForVersion(id.Version, deadline)
	}
	if err != nil {
		return nil, err
	}
	err = s.readChunksFrom(current, id.Version, deadline, func(chunks *chunkstore.Store) error {
		reader := chunks.NewRecordReader()
		defer reader.Close()
		return reader.VisitBodies(id.Version, id.Version, func(read []byte) error {
			body = bytes.Clone(read)
			return nil
		})
	})
	return body, err
}
