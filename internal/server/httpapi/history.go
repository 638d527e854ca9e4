package httpapi

import (
	"bytes"
	"errors"
	"time"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerReadRights are the alternative rights to see records of a key.
const ledgerReadRights = access.Read | access.Audit

func (s *Server) handleHistory(e *exchange) *apiError {
	key, failure := e.decodePathKey()
	if failure == nil {
		failure = s.authorizeKey(e, ledgerReadRights, key)
	}
	if failure != nil {
		return failure
	}
	e.output.RawStr(`{"key":`)
	e.output.ByteStr(key)
	e.output.RawStr(`,"items":[`)
	itemCount, hasMore := 0, false
	query := HistoryQuery{Key: key, Consistency: e.query.consistency, Bound: e.query.boundID}
	readAt, err := s.ledger.VisitHistory(query, e.getDeadline(), func(record *ledger.Record, write *ledger.Write) bool {
		if itemCount++; itemCount > 1 {
			e.output.RawStr(",")
		}
		e.output.Buf = audit.AppendHistoryJSON(e.output.Buf, record, write)
		hasMore, failure = write.PreviousVersion != 0, e.reserveMemory(0)
		return failure == nil && itemCount < e.query.limit && len(e.output.Buf) < maxPageBytes
	})
	// A timeout ends the page early, so that paging advances however slow the storage is.
	if err != nil && (itemCount == 0 || !errors.Is(err, cluster.ErrTimeout)) {
		return s.convertError(err)
	}
	e.output.RawStr(`],"has_more":`)
	e.output.Bool(hasMore)
	e.output.writeReadAt(readAt)
	return failure
}

// getItemAsOf is Backend.GetItems for one key at the version of id. The answer
// never changes, so any node that has committed id gives it alone.
func (s *Server) getItemAsOf(key []byte, id ledger.TransactionID, deadline time.Time) (transaction.Page, error) {
	page := transaction.Page{ReadAt: id}
	query := HistoryQuery{Key: key, Consistency: Consistency{Session: true, MinID: ledger.GenesisID}, Bound: &id, IncludesBound: true}
	_, err := s.ledger.VisitHistory(query, deadline, func(record *ledger.Record, write *ledger.Write) bool {
		if !write.Delete {
			page.Items = []transaction.Item{{Key: key, Value: bytes.Clone(write.Value), ID: record.ID}}
		}
		return false
	})
	return page, err
}
