package replica

import (
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// NewReadOnly presents stores that the caller writes and closes, as a standby does, to the readers of a Replica.
// It has no log and no loop, so only the methods that any goroutine may call to read those stores work.
func NewReadOnly(genesis *ledger.Genesis, committed *store.Store, chunks *chunkstore.Store) *Replica {
	return &Replica{genesis: genesis, store: committed, chunks: chunks}
}
