// Package liverows encodes the rows of existing keys, and scans them across the memtables and the engine's tables.
//
// Invariant: a scan reads one State and one view of the engine, so its page is at one version.
package liverows

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// Keyspace is the first byte of the database key of each live row.
const Keyspace = 4

func encodeRowKey(key string) []byte {
	return append([]byte{Keyspace}, key...)
}

// AppendEntry appends the value of a live row or, without entry.Value, a tombstone.
func AppendEntry(buffer []byte, entry transaction.Entry) []byte {
	return append(transaction.AppendID(buffer, entry.ID), entry.Value...)
}

// DecodeEntry reads what AppendEntry wrote. The result aliases value.
func DecodeEntry(value []byte) (transaction.Entry, error) {
	decoder := codec.NewDecoder(value)
	entry := transaction.Entry{ID: transaction.ReadID(&decoder), Value: decoder.ReadRemainder()}
	if err := decoder.Finish(); err != nil {
		return transaction.Entry{}, fmt.Errorf("decode key row: %w", err)
	}
	return entry, nil
}
