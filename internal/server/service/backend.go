package service

import (
	"context"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Consistency selects the guarantee of a read. The zero value is linearizable.
type Consistency struct {
	// Session lets the node answer alone, once it has committed through MinID.
	Session bool
	MinID   ledger.TransactionID
}

// Backend is the node behind the API. Its methods are called concurrently,
// block until the deadline of ctx at most, and keep no reference to their arguments.
// Reads fail with the errors of package cluster.
type Backend interface {
	// SubmitRequests executes requests in order and fills results. It receives
	// at most MaxGroupRequests and, if more than one, at most MaxGroupBytes.
	// If a result is Overloaded, no later request of the call was executed.
	SubmitRequests(ctx context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool)
	// GetItems returns the keys that exist, at one version. It sets HasMore if
	// they exceed maxBytes. The keys of the items may alias keys.
	GetItems(ctx context.Context, keys [][]byte, maxBytes int, consistency Consistency) (transaction.Page, error)
	ScanItems(ctx context.Context, scan transaction.ScanRange, consistency Consistency) (transaction.Page, error)
	GetTransactionStatus(ctx context.Context, id ledger.TransactionID) (transaction.Status, error)
	// GetCheckpoint returns the newest checkpoint and its signed note, which is nil if there is none yet.
	GetCheckpoint(ctx context.Context) (ledger.Checkpoint, []byte, error)
	GetStatus() cluster.Status
	// GetLedgerRoot computes the Merkle root of the local ledger through version.
	GetLedgerRoot(ctx context.Context, version ledger.Version) (ledger.Hash, error)
}
