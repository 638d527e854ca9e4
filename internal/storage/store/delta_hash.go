package store

import (
	"errors"
	"fmt"
	"os"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// HashDelta returns, in place of a state hash, the hash of every put and delete
// in the delta at path. It is equal on all replicas.
func HashDelta(options Options, path string) (HashedState, error) {
	var stateHash ledger.Hash
	options = options.applyDefaults().UseLargeReads()
	delta, err := readDelta(options, path, func(view *engine.View) (err error) {
		stateHash, err = statehash.HashRows(options.RunTasks, func(addRow func(statehash.Row) error) error {
			var value []byte
			return view.VisitRows(engine.KeyRange{}, func(row *engine.Row) error {
				value = append(codec.AppendBool(value[:0], row.Value == nil), row.Value...)
				return addRow(statehash.Row{Kind: statehash.KindStoredChange, Key: row.Key, Value: value})
			})
		})
		return err
	})
	return HashedState{Index: delta.Log.Index, Statement: ledger.StateStatement{ID: delta.LastID, Root: delta.root, StateHash: stateHash}}, err
}

// UseLargeReads returns the options for a fast pass over one file, which adds nothing to the page cache.
func (o Options) UseLargeReads() Options {
	if !o.Deterministic {
		o.FS = host.BufferReads(host.BypassPageCache(o.FS))
	}
	return o
}

// HashRetainedDelta is HashDelta for the store's own delta that ends at index.
func (s *Store) HashRetainedDelta(index cluster.LogIndex) (ledger.StateStatement, error) {
	if err := s.checkUsable(); err != nil {
		return ledger.StateStatement{}, err
	}
	hashed, err := HashDelta(s.options, s.snapshots.GetPath(snapshot.FormatDeltaName(index)))
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: no delta has log index %d", ErrNotRetained, index)
	}
	return hashed.Statement, err
}
