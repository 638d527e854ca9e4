package transaction

import (
	"hubbard.example/ledgerkv/ledger"
)

// Entry is the last write of a key. The zero value means never written, or deleted at or below the tombstone horizon.
// A put that has expired under a retention policy reads as a delete with the ID of that put.
type Entry struct {
	ID      ledger.TransactionID
	Value   []byte
	Deleted bool
}

// MaxSmallValueBytes is the largest value that a lookup returns without being asked for it.
const MaxSmallValueBytes = 32 << 10

// HasValue reports whether the key exists.
func (e Entry) HasValue() bool {
	return !e.ID.IsZero() && !e.Deleted
}

// Item is an existing key as a read returns it.
type Item struct {
	Key   []byte
	Value []byte
	ID    ledger.TransactionID
}

// Page is the result of a read. All items are at the version ReadAt.
type Page struct {
	Items   []Item
	HasMore bool
	ReadAt  ledger.TransactionID
	// NextStartAfter continues a scan at an earlier version, whose page may end early or be empty.
	NextStartAfter []byte
	// DroppedAfter, unless 0, means that the page may lack puts after that version which ScanRange.Cuts leave.
	DroppedAfter ledger.Version
}
