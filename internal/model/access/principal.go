package access

import (
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Principal is one version of a record. Only its superseded state ever changes.
type Principal struct {
	Record
	// ID is the transaction that wrote the record. It is zero for Anonymous,
	// and for the first admin until the ledger holds its record.
	ID ledger.TransactionID

	nameBytes    []byte
	isSuperseded atomic.Bool
	superseded   chan struct{}
}

// Anonymous stands for every client of a cluster without authentication. It has
// the empty name and all rights.
var Anonymous = newPrincipal(Record{Grants: []Grant{{Rights: AllRights}}}, ledger.TransactionID{})

// NewPrincipal returns a principal that is in no Table, and so is never superseded.
func NewPrincipal(record Record, id ledger.TransactionID) *Principal {
	return newPrincipal(record, id)
}

func newPrincipal(record Record, id ledger.TransactionID) *Principal {
	return &Principal{Record: record, ID: id, nameBytes: []byte(record.Name), superseded: make(chan struct{})}
}

// GetNameBytes returns Name without allocating. The caller must not modify it.
func (p *Principal) GetNameBytes() []byte {
	return p.nameBytes
}

// Allows reports whether the principal has one of rights on key, and so on every
// key that begins with it. System keys need Audit or Admin on the empty prefix.
func (p *Principal) Allows(rights Rights, key []byte) bool {
	if transaction.IsSystemKey(key) {
		rights, key = rights&(Audit|Admin), nil
	}
	for _, grant := range p.Grants {
		if grant.Rights&rights != 0 && len(key) >= len(grant.Prefix) && string(key[:len(grant.Prefix)]) == grant.Prefix {
			return true
		}
	}
	return false
}

// IsSuperseded reports whether the principal has been changed or revoked since
// this version. It is set before the node shows any state at or after that change.
func (p *Principal) IsSuperseded() bool {
	return p.isSuperseded.Load()
}

func (p *Principal) markSuperseded() {
	p.isSuperseded.Store(true)
	close(p.superseded)
}
