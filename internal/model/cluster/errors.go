package cluster

import (
	"errors"
	"fmt"
)

// The errors of a read. They arrive wrapped with detail; match them with errors.Is.
var (
	// ErrUnavailable means that the node is recovering, stopping or cut off from the majority.
	ErrUnavailable = errors.New("node is unavailable")
	// ErrRelayOnly is the ErrUnavailable of a read on a node that can still submit writes.
	ErrRelayOnly = fmt.Errorf("%w: it reaches the leader only through a peer, which serves writes but not reads", ErrUnavailable)
	// ErrTimeout means that the deadline passed first.
	ErrTimeout = errors.New("deadline exceeded")
	// ErrOverloaded means that a bounded queue is full.
	ErrOverloaded = errors.New("node is overloaded")
	// ErrTransactionInvalid means that a transaction ID given by the client will never be committed.
	ErrTransactionInvalid = errors.New("transaction ID is invalid")
	// ErrHistoryUnavailable reports records that no node and no archive of this ledger ever had.
	ErrHistoryUnavailable = errors.New("the earlier history is unavailable")
	// ErrFutureTime reports a read at a time whose records are not final.
	ErrFutureTime = errors.New("the requested time is in the future")
	// ErrIndexUnavailable means that the node cannot tell now whether a key has an expired delete. It matches ErrUnavailable.
	ErrIndexUnavailable = fmt.Errorf("%w: it cannot read the deletion index", ErrUnavailable)
)
