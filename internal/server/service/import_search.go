package service

import (
	"bytes"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The request table keeps the last outcomes of an import only, but the ledger has a record of each row that committed. Those records are in the
// order of their numbers, and mostly adjacent. A search therefore reads on from the last one found, and uses the history of a key after a gap.

const (
	// maxImportGap is the number of versions without a record of the import after which a search turns to the history of the next key.
	maxImportGap = 1024
	// maxImportSearchDuration ends a search that has a result for at least one row.
	maxImportSearchDuration = time.Second
)

// OperationSearchImport needs what the import itself needs.
var OperationSearchImport = &Operation{Scope: ScopeKeys, Rights: access.Write | access.Create}

// ImportSearch asks which requests of the caller's import have committed.
type ImportSearch struct {
	ClientID string `json:"client_id"`
	// After, unless zero, precedes the transactions of Rows.
	After ledger.TransactionID `json:"after"`
	Rows  []ImportSearchRow    `json:"rows"`
}

// ImportSearchRow is a request number, and any key that its request writes.
type ImportSearchRow struct {
	Number uint64 `json:"request_number"`
	Key    string `json:"key"`
}

// ImportSearchResult has an element for each of the leading rows of a search, and at least one.
type ImportSearchResult struct {
	Rows []FoundImportRow `json:"rows"`
}

// FoundImportRow has a zero TransactionID if no record of the row was found.
type FoundImportRow struct {
	TransactionID ledger.TransactionID `json:"transaction_id,omitzero"`
}

func (q *ImportSearch) checkFields() (keys [][]byte, _ *Error) {
	if kind, name := transaction.ClassifyClientID([]byte(q.ClientID)); kind != transaction.ImportClient || len(name) != len(q.ClientID) {
		return nil, NewError(CodeInvalidRequest, "client_id: is %.80q, expected that of an import", q.ClientID)
	}
	if len(q.Rows) == 0 || len(q.Rows) > transaction.MaxGroupRequests {
		return nil, NewError(CodeInvalidRequest, "rows: has %d elements, expected 1 to %d", len(q.Rows), transaction.MaxGroupRequests)
	}
	var previousNumber uint64
	for index, row := range q.Rows {
		if row.Number <= previousNumber {
			return nil, NewError(CodeInvalidRequest, "rows[%d].request_number: is %d, expected more than %d", index, row.Number, previousNumber)
		} else if failure := CheckKey([]byte(row.Key)); failure != nil {
			return nil, NewError(failure.Code, "rows[%d].key%s", index, failure.Message)
		}
		keys, previousNumber = append(keys, []byte(row.Key)), row.Number
	}
	return keys, nil
}

// SearchImport discloses only the IDs of the caller's own transactions, so the right to write suffices.
func (s *Service) SearchImport(call *Call, query *ImportSearch) (ImportSearchResult, *Error) {
	keys, failure := query.checkFields()
	if failure == nil {
		failure = s.authorizeKey(call, access.Write|access.Create, keys...)
	}
	if failure != nil {
		return ImportSearchResult{}, failure
	}
	call.detachTask()
	page, err := s.backend.GetItems(call, nil, 0, Consistency{})
	search := importSearch{ledger: s.ledger, call: call, query: query, readAt: page.ReadAt, cursor: query.After.Version, endAt: time.Now().Add(maxImportSearchDuration)}
	for isCursorNew := search.cursor != 0; err == nil && !search.isDone(); {
		previousCursor := search.cursor
		if isCursorNew {
			err = search.readAdjacentRecords()
		} else {
			err = search.readNextHistory()
		}
		if isCursorNew = search.cursor != previousCursor; errors.Is(err, cluster.ErrHistoryUnavailable) {
			err = nil
		}
	}
	if len(search.found) == 0 {
		return ImportSearchResult{}, s.ConvertError(err)
	}
	return ImportSearchResult{Rows: search.found}, nil
}

type importSearch struct {
	ledger LedgerBackend
	call   *Call
	query  *ImportSearch
	readAt ledger.TransactionID
	endAt  time.Time
	// found has the results of the leading rows. The records of the others follow cursor.
	found  []FoundImportRow
	cursor ledger.Version
}

func (s *importSearch) isDone() bool {
	return len(s.found) == len(s.query.Rows) || len(s.found) > 0 && time.Now().After(s.endAt)
}

// getRequestNumber returns 0 unless record belongs to the import. Below cluster version 3, its client ID may have a ledger's tag.
func (s *importSearch) getRequestNumber(record *ledger.Record) uint64 {
	if !bytes.HasPrefix(record.ClientID, []byte(s.query.ClientID)) || string(record.Principal) != s.call.principal.Name {
		return 0
	}
	if _, name := transaction.ClassifyClientID(record.ClientID); len(name) != len(s.query.ClientID) {
		return 0
	}
	return record.RequestNumber
}

// readAdjacentRecords reads the maxImportGap versions after the cursor.
func (s *importSearch) readAdjacentRecords() error {
	if s.cursor >= s.readAt.Version {
		return nil
	}
	return s.ledger.VisitRecords(s.call, s.cursor+1, min(s.cursor+maxImportGap, s.readAt.Version), func(record *ledger.Record) bool {
		number := s.getRequestNumber(record)
		if number != 0 {
			s.cursor = record.ID.Version
		}
		for len(s.found) < len(s.query.Rows) && s.query.Rows[len(s.found)].Number <= number {
			var row FoundImportRow
			// A void record has no writes.
			if s.query.Rows[len(s.found)].Number == number && len(record.Writes) > 0 {
				row.TransactionID = record.ID
			}
			s.found = append(s.found, row)
		}
		return !s.isDone()
	})
}

// readNextHistory adds the result of the next row.
func (s *importSearch) readNextHistory() error {
	row, found := s.query.Rows[len(s.found)], FoundImportRow{}
	query := HistoryQuery{Key: []byte(row.Key), Consistency: Consistency{Session: true, MinID: s.readAt}}
	_, err := s.ledger.VisitHistory(s.call, query, func(record *ledger.Record, _ *ledger.Write, _ bool) bool {
		number := s.getRequestNumber(record)
		if number == row.Number {
			found.TransactionID, s.cursor = record.ID, record.ID.Version
		}
		return record.ID.Version > s.cursor && (number == 0 || number > row.Number)
	})
	if err == nil || errors.Is(err, cluster.ErrHistoryUnavailable) {
		s.found = append(s.found, found)
	}
	return err
}
