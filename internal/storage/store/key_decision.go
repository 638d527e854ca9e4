package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// KeyDecision dates the outcome of an idempotency key.
type KeyDecision struct {
	Exists bool
	// ID is zero for a refusal.
	ID ledger.TransactionID
	// Time is that of the batch that decided the key.
	Time ledger.Timestamp
}

// GetKeyDecision takes the client key of an idempotency key. Such a client is never active, and has the request number 1 only.
func (s *Store) GetKeyDecision(client []byte) (KeyDecision, error) {
	row, _, err := s.readInactiveClient(client, func() bool { return false })
	state, outcome := row.GetOutcome(1)
	if err != nil || state != transaction.RequestDecided {
		return KeyDecision{}, err
	}
	return KeyDecision{Exists: true, ID: outcome.ID, Time: s.options.getParameters(ledger.ClusterVersion3).requestLimits.GetKeyDecisionTime(row)}, nil
}

// GetOldestKeyTime returns a lower bound on KeyDecision.Time of every idempotency key that is retained at position or later.
func (s *Store) GetOldestKeyTime(position Position) ledger.Timestamp {
	return s.options.getParameters(ledger.ClusterVersion3).requestLimits.GetOldestKeyTime(position.Expiry.ForgottenDates, position.Time)
}
