package service

import (
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// FindLastID returns the ID that stands for instant in a read. The answer never changes.
func (s *Service) FindLastID(call *Call, instant time.Time) (ledger.TransactionID, *Error) {
	id, err := s.ledger.FindLastID(call, ledger.NewTimestamp(instant))
	return id, s.ConvertError(err)
}
