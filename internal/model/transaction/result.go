package transaction

import (
	"math"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// RetainedOutcomeCount is the number of outcomes that the request table
	// keeps per client: those with the highest request numbers.
	RetainedOutcomeCount = 1024
	// InactiveSessionOutcomeCount of them outlast the inactivity of a session. An outbox has no more unacknowledged requests.
	InactiveSessionOutcomeCount = 32
	// MaxGroupRequests bounds the requests of one ordered submission. It is
	// below RetainedOutcomeCount so that a resubmission finds every outcome.
	MaxGroupRequests = 1000
	// MaxGroupBytes bounds the keys and values of a submission of several requests.
	MaxGroupBytes = 4 << 20
)

// Fingerprint is a hash of a request's content. It distinguishes a retry from
// another request under the same request ID.
type Fingerprint uint64

// Outcome is the final, replicated decision on one request.
type Outcome struct {
	Fingerprint Fingerprint
	// ID is zero if the request was refused.
	ID ledger.TransactionID
	// ConditionIndex is the first failed condition of a refused request, or WriteFailure.GetConditionIndex.
	ConditionIndex uint32
	// RefusedAt is a version that commits no later than the refusal, and at which everything that the refused
	// check depends on was as the leader saw it. It is 0 below cluster version 3, and for a failed Addition.
	RefusedAt ledger.Version
}

// VoidOutcome is that of a request which must never execute, whatever its content. Unlike a
// refusal it has a record, without writes, from which a restore rebuilds it.
var VoidOutcome = Outcome{ConditionIndex: math.MaxUint32 - 1}

// RequestState is what the committed request table knows of a request ID.
type RequestState uint8

// The request states.
const (
	// RequestNew has never been decided.
	RequestNew RequestState = iota
	// RequestDecided has a retained Outcome.
	RequestDecided
	// RequestEvicted is at or below the client's expired_through number.
	RequestEvicted
	// RequestRetired has no retained outcome, and its client predates a restore.
	// The parent ledger may have refused or committed it.
	RequestRetired
)

// ResultCode classifies the answer to one attempt.
type ResultCode uint8

// The result codes. Their meaning for a client is in docs/reference/api.md.
const (
	Committed ResultCode = iota + 1
	Accepted
	ConditionFailed
	RequestConflict
	RequestExpired
	Overloaded
	Unavailable
	Timeout
	QuorumLost
	// PrincipalChanged means that no copy of the attempt has committed or can commit.
	// It uses no request number.
	PrincipalChanged
	// LedgerRestored is the answer to a request in the state RequestRetired.
	LedgerRestored
	// RequestVoid is the answer to a request with VoidOutcome.
	RequestVoid
	// OutOfOrder means that the leader has not decided the number Order.After. It uses no request number.
	OutOfOrder
	// UpgradeRequired comes from the entry node, which has not submitted the request.
	UpgradeRequired
)

// IsUndecided reports whether a request with this answer can still execute, by itself or when its client sends it again.
func (c ResultCode) IsUndecided() bool {
	switch c {
	case Overloaded, Unavailable, Timeout, QuorumLost, PrincipalChanged, OutOfOrder, UpgradeRequired:
		return true
	default:
		return false
	}
}

// Result is the answer to one attempt.
type Result struct {
	Code ResultCode
	// HasUnprovenOwner is set with Timeout by the entry node, if another principal has an outcome that may be this request's. It is never encoded.
	HasUnprovenOwner bool
	// ID is set for Committed and Accepted. With RequestConflict, it names a record from before a restore, which may be the request's own.
	ID ledger.TransactionID
	// ConditionIndex and RefusedAt are those of the Outcome, for ConditionFailed.
	ConditionIndex uint32
	RefusedAt      ledger.Version
	// Sums is set for Committed, if this attempt executed the request.
	Sums Sums
	// LastNumber is set for OutOfOrder. It was the client's highest number with a committed outcome at some time during the attempt.
	LastNumber uint64
}

// Status is a node's knowledge of a transaction ID.
type Status string

// The statuses. Only StatusCommitted and StatusInvalid are final.
const (
	StatusCommitted Status = "committed"
	StatusInvalid   Status = "invalid"
	StatusPending   Status = "pending"
	StatusUnknown   Status = "unknown"
)
