package store

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/sstable"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// HashDelta returns, in place of a state hash, the hash of every put and delete
// in the delta at path. It is equal on all replicas.
func HashDelta(options Options, path string) (hashed HashedState, err error) {
	err = readTable(options.applyDefaults().FS, path, nil, func(reader *sstable.Reader) error {
		delta, err := readDeltaMetadata(reader, options.Genesis.LedgerID)
		if err != nil {
			return err
		}
		hashed = HashedState{Index: delta.Log.Index, Statement: ledger.StateStatement{ID: delta.LastID, Root: delta.root}}
		hashed.Statement.StateHash, err = statehash.HashRows(options.RunTasks, func(addRow func(statehash.Row) error) error { return visitChanges(reader, addRow) })
		return err
	})
	return hashed, err
}

func visitChanges(delta *sstable.Reader, visit func(statehash.Row) error) error {
	changes, err := newDeltaMerger([]*sstable.Reader{delta}, nil, keyRange{})
	var value []byte
	for found := len(changes.cursors) > 0; found && err == nil; {
		cursor := changes.cursors[0]
		value = append(codec.AppendBool(value[:0], cursor.isDelete), cursor.value...)
		if err = visit(statehash.Row{Kind: statehash.KindStoredChange, Key: cursor.key, Value: value}); err == nil {
			found, err = cursor.readRow()
		}
	}
	return errors.Join(err, changes.closeIterators())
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
