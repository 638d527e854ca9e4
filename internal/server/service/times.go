package service

import (
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// FindLastID returns the ID that stands for instant in a read of keys, or of those prefixes. The answer
// never changes. It authorizes keys first, since the search reads the ledger and may commit a time barrier.
func (s *Service) FindLastID(call *Call, instant time.Time, keys ...[]byte) (ledger.TransactionID, *Error) {
	if failure := s.authorizeKey(call, call.operation.Rights, keys...); failure != nil {
		return ledger.TransactionID{}, failure
	}
	id, err := s.ledger.FindLastID(call, ledger.NewTimestamp(instant))
	return id, s.ConvertError(err)
}
