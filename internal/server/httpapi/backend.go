// Package httpapi serves the client HTTP API that docs/api.md describes. It
// validates requests, passes them to a Backend and encodes the results.
//
// Invariant: the bodies in flight, of all connections together, never exceed
// a fixed memory budget, however slowly clients send or receive.
package httpapi

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/model/access"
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
// block until the deadline at most, and keep no reference to their arguments.
// Reads fail with the errors of package cluster.
type Backend interface {
	// SubmitRequests executes requests in order and fills results. It receives
	// at most MaxGroupRequests and, if more than one, at most MaxGroupBytes.
	// If a result is Overloaded, no later request of the call was executed.
	SubmitRequests(requests []transaction.Request, results []transaction.Result, deadline time.Time, waitAccepted bool)
	// GetItems returns the keys that exist, at one version. It sets HasMore if
	// they exceed maxBytes. The keys of the items may alias keys.
	GetItems(keys [][]byte, maxBytes int, consistency Consistency, deadline time.Time) (transaction.Page, error)
	ScanItems(scan transaction.ScanRange, consistency Consistency, deadline time.Time) (transaction.Page, error)
	GetTransactionStatus(id ledger.TransactionID, deadline time.Time) (transaction.Status, error)
	// GetCheckpoint returns the newest checkpoint and its signed note, which is nil if there is none yet.
	GetCheckpoint() (ledger.Checkpoint, []byte, error)
	GetStatus() cluster.Status
	// GetLedgerRoot computes the Merkle root of the local ledger through version.
	GetLedgerRoot(version ledger.Version) (ledger.Hash, error)
}

// Options configures a Server.
type Options struct {
	Backend Backend
	// Ledger serves history, receipts and watches.
	Ledger LedgerBackend
	// Members lists and changes the members.
	Members MemberBackend
	Backups BackupBackend
	// Registry receives the request metrics and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// LoopbackOnly states that the listener is on loopback. The server then
	// refuses any other Host header, which prevents DNS rebinding.
	LoopbackOnly bool
	// Principals authenticates requests. If it is nil, every request is access.Anonymous.
	// The Backend updates it before a read can observe the version of a change.
	Principals *access.Table
}
