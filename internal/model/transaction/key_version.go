package transaction

import "hubbard.example/ledgerkv/ledger"

// KeyVersion is an existing key and the version of its last put.
type KeyVersion struct {
	Key     string
	Version ledger.Version
}
