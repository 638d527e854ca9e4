package service

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// HistoryQuery selects writes of one key.
type HistoryQuery struct {
	Key         []byte
	Consistency Consistency
	// Bound, if not nil, must be committed. It excludes later writes, and its own unless IncludesBound.
	Bound         *ledger.TransactionID
	IncludesBound bool
}

// LedgerBackend answers from the node's ledger, under the rules of Backend. An
// ID that never commits gives cluster.ErrTransactionInvalid.
type LedgerBackend interface {
	// VisitHistory passes the selected writes to visit, newest first, and
	// returns the version that it read, also after a timeout in between.
	VisitHistory(ctx context.Context, query HistoryQuery, visit history.Visitor) (readAt ledger.TransactionID, err error)
	// GetItemsAsOf and ScanItemsAsOf are the methods of Backend at the version of asOf. The
	// answer never changes, so any node that has committed asOf gives it alone.
	GetItemsAsOf(ctx context.Context, keys [][]byte, maxBytes int, asOf ledger.TransactionID) (transaction.Page, error)
	ScanItemsAsOf(ctx context.Context, scan transaction.ScanRange, asOf ledger.TransactionID) (transaction.Page, error)
	// GetItemAtVersion returns the item of key, or none, at a version that is known to be committed. It waits until the node has applied that version.
	GetItemAtVersion(ctx context.Context, key []byte, version ledger.Version) ([]transaction.Item, error)
	// ScanItemsAtVersion is ScanItemsAsOf at such a version.
	ScanItemsAtVersion(ctx context.Context, scan transaction.ScanRange, version ledger.Version) (transaction.Page, error)
	// ConfirmClusterVersion returns an active cluster version. If that is below minimum, it was still the newest after the call began.
	ConfirmClusterVersion(ctx context.Context, minimum ledger.ClusterVersion) (ledger.ClusterVersion, error)
	// FindLastID returns the ID of the last record whose time is at most limit, or the first ID if limit
	// precedes the ledger. It waits until the answer is final, or fails with cluster.ErrFutureTime.
	FindLastID(ctx context.Context, limit ledger.Timestamp) (ledger.TransactionID, error)
	// ReadRecord returns the body of a record, once it is committed.
	ReadRecord(ctx context.Context, id ledger.TransactionID) ([]byte, error)
	// VisitRecords passes the committed versions from first through last to visit, until that reports false. A record is valid only during its call.
	VisitRecords(ctx context.Context, first, last ledger.Version, visit func(*ledger.Record) bool) error
	// VisitKeyDecisions visits each of clientKeys, which are idempotency keys, that has an outcome once minID is applied. id is zero for a refusal.
	VisitKeyDecisions(ctx context.Context, minID ledger.TransactionID, clientKeys [][]byte, visit func(index int, id ledger.TransactionID, decidedAt time.Time)) error
	// FindKeyHorizon returns a version, or 0, that precedes the decision of every idempotency key that is still retained. It reads no clock.
	FindKeyHorizon(ctx context.Context) (ledger.Version, error)
	// HasOutcomeBefore reports whether number has, under one of clientKeys, a refusal or a commit before version. It is linearizable.
	HasOutcomeBefore(ctx context.Context, clientKeys [][]byte, number uint64, version ledger.Version) (bool, error)
	// SelectClients reads all keys of this node's request table, and returns those that isSelected accepts, some possibly twice.
	SelectClients(ctx context.Context, isSelected func(clientKey []byte) bool) ([]string, error)
	// ReadRelayedRecord is ReadRecord on the peer that relays this node's writes. The body is only as trusted as a relayed reply.
	ReadRelayedRecord(ctx context.Context, id ledger.TransactionID) ([]byte, error)
	// SyncRelayedPrincipals copies every change of a principal that committed before the call from that peer.
	SyncRelayedPrincipals(ctx context.Context) error
	// ProveRecord returns the receipt of a result of ReadRecord, once a checkpoint covers it.
	ProveRecord(ctx context.Context, id ledger.TransactionID, body []byte) (*ledger.Receipt, error)
	// ProveConsistency proves that the newest checkpoint extends the tree of
	// size from. If from is 0 or above the checkpoint, the proof has no hashes.
	ProveConsistency(ctx context.Context, from ledger.Version) (*ledger.ConsistencyProof, error)
	// StartWatcher starts after the given cursor or, if that is nil, after all that is committed.
	// A cursor of another ledger gives cluster.ErrTransactionInvalid.
	StartWatcher(ctx context.Context, filter watch.Filter, after *ledger.Cursor) (*watch.Watcher, error)
}
