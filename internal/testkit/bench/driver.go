package bench

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// Driver connects the generator to a store.
type Driver interface {
	// NewConnection returns the connection of one terminal. Terminals are
	// numbered from 0, and the driver spreads them over the nodes.
	NewConnection(terminalIndex int) (Connection, error)
}

// Connection is used by one goroutine at a time. Execute, Get and Scan retry
// until they have an answer or ctx ends; any other error fails the run.
type Connection interface {
	// Execute returns the transaction's outcome. However often it is retried
	// or called again, the transaction applies at most once and keeps its outcome.
	Execute(ctx context.Context, transaction *Transaction) (Outcome, error)
	// Get returns a page of at most one item. The read is linearizable if
	// minID is zero; otherwise it is a session read at minID or later.
	Get(ctx context.Context, key []byte, minID ledger.TransactionID) (Page, error)
	// Scan linearizably reads up to limit keys that have prefix and follow startAfter.
	Scan(ctx context.Context, prefix, startAfter []byte, limit int) (Page, error)
	// Reconnect replaces the network connection. If that fails, the next request dials again.
	Reconnect(ctx context.Context)
	Close()
}

// Streamer is a Driver that can pipeline transactions. Without it, the preload
// uses Execute and WorkloadHandoffStream is unavailable.
type Streamer interface {
	// StreamTransactions executes transactions in order and calls onOutcome
	// for each, in the same order. It returns nil once the channel is closed
	// and every outcome is delivered. At most MaxPipelineDepth are unanswered.
	StreamTransactions(ctx context.Context, terminalIndex int, transactions <-chan *Transaction, onOutcome func(Outcome) error) error
}

// Transaction is a conditional write. Its memory is reused once it has an outcome.
// Keys and client IDs need no escaping in JSON or in a URL.
type Transaction struct {
	// ClientID is the ID that the ledger shows. Session, unless empty, is the secret whose hash ends it.
	ClientID, Session string
	RequestNumber     uint64
	Conditions        []Condition
	Writes            []Write
}

// Condition requires Key to hold Value, or to be absent if Value is nil.
type Condition struct {
	Key, Value []byte
}

// Write puts Value, or deletes Key if Value is nil.
type Write struct {
	Key, Value []byte
	// Delta, unless 0, makes the write an addition. Only WorkloadCounter sets it.
	Delta int64
}

// Outcome is the final answer to a Transaction.
type Outcome struct {
	// ID is zero if a condition failed.
	ID         ledger.TransactionID
	RetryCount int
	// Sum is the result of an addition.
	Sum int64
}

// Item is a key, its value and the version that wrote it.
type Item struct {
	Key, Value []byte
	Version    ledger.Version
}

// Page is the answer to a read. It is valid until the next call on its Connection.
type Page struct {
	Items      []Item
	HasMore    bool
	ReadAt     ledger.TransactionID
	RetryCount int
}
