package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// EncodeLiveRow overwrites row with the row of a live key, for a benchmark that builds a large store offline.
func EncodeLiveRow(row *engine.Row, key []byte, entry transaction.Entry) {
	row.Key, row.Value = appendRowKey(row.Key[:0], keyspaceLive, key), liverows.AppendEntry(row.Value[:0], entry)
}

// EncodeBaseRow returns the metadata row that makes such a store a base at position. It sorts after every live row.
func EncodeBaseRow(genesis *ledger.Genesis, position Position, root ledger.Hash) engine.Row {
	base := snapshot.Point{Index: position.Log.Index, Version: position.LastID.Version}
	point := metadata{
		progress: progress{Position: position, termFirstVersion: ledger.GenesisID.Version + 1}, root: root,
		retention: snapshot.Retention{FlushOrdinal: snapshot.BaseIntervalFlushes, NewestBase: base, OldestBase: base},
	}
	return engine.Row{Key: keyspaceMetadata.encodeKey(nil), Value: point.encodeRow(genesis.LedgerID)}
}
