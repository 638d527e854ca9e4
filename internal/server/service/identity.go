package service

import (
	"bytes"
	"encoding/binary"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// minTimeBasedNumber is the request number of an outbox entry that was appended in 2004.
const minTimeBasedNumber = 1 << 60

// RequestScope holds the headers that apply to each transaction of a call.
type RequestScope struct {
	// IdempotencyKey, unless empty, identifies the transactions.
	IdempotencyKey []byte
	// BatchLedger is the first ledger of the batch that an outbox of release 0.2.0 sends, or is empty.
	BatchLedger []byte
}

// lineHistory is what the earlier transactions of a call mean for the next one.
type lineHistory struct {
	count          uint64
	hasInvalidLine bool
	// lastClientID and lastNumber are those of the last ordered request below cluster version 3.
	lastClientID string
	lastNumber   uint64
}

// resolveIdentity gives a valid request the ID and the origin with which the leader decides it.
// It takes the transactions of a call in order, and at most once each.
func (s *Service) resolveIdentity(call *Call, request *transaction.Request) *Error {
	if key := call.Scope.IdempotencyKey; len(key) > 0 {
		if request.Number != 0 {
			return NewError(CodeInvalidRequest, "header Idempotency-Key and request_number each identify the request, expected one of them").SetPart(PartHeader)
		}
		// Each line of a stream is a request of its own.
		text := append(binary.BigEndian.AppendUint64(nil, max(call.lines.count, 1)), key...)
		request.ClientID, request.Number = ledger.AppendHashedID(nil, ledger.IdempotencyKeyMarker, text), 1
	}
	if len(request.FirstLedger) == 0 {
		request.FirstLedger = call.Scope.BatchLedger
	}
	kind, name := transaction.ClassifyClientID(request.ClientID, request.Number)
	hasFirstLedger := len(request.FirstLedger) > 0
	switch {
	case kind == transaction.OutboxClient && !hasFirstLedger && request.Number >= minTimeBasedNumber:
		return NewError(CodeUpgradeRequired, "client_id %.80q has the form of an outbox entry from before release 0.2.0, and the request has no first_ledger; "+
			"upgrade the client and send the entry again", request.ClientID)
	case kind != transaction.OutboxClient && len(call.Scope.BatchLedger) > 0:
		return NewError(CodeUpgradeRequired, "header Ledger-Batch-Tag is given, but client_id %.80q and request_number %d are not those of an outbox of release 0.2.0, "+
			"so a copy could repeat the entry; upgrade the client to sessions", request.ClientID, request.Number)
	// The client may correct the earlier line and send it again.
	case call.lines.hasInvalidLine && (request.Order.IsOrdered || kind == transaction.OutboxClient):
		return errEarlierLine
	case hasFirstLedger && s.retiresRequests() && !bytes.HasPrefix([]byte(s.genesis.LedgerID), request.FirstLedger):
		request.Origin = transaction.OriginEarlier
	case hasFirstLedger || kind == transaction.SessionClient || kind == transaction.IdempotencyKeyClient:
		request.Origin = transaction.OriginCurrent
	case kind == transaction.ChosenClient && !request.Order.IsOrdered:
		return nil
	}
	if s.hasClusterVersion3(call) {
		return nil
	}
	return s.adaptToVersion2(call, request, kind, name)
}

func (s *Service) isRestored() bool {
	return s.genesis != nil && s.genesis.Parent != nil
}

// retiresRequests reports whether a request that an earlier ledger may have answered must not execute in this one.
func (s *Service) retiresRequests() bool {
	return s.isRestored() && !s.genesis.Parent.KeepsClientIDs
}

// isRandomID reports whether nobody but the sender of request, and its copies, can have used its ID.
func isRandomID(request *transaction.Request) bool {
	kind, _ := transaction.ClassifyClientID(request.ClientID, request.Number)
	return kind == transaction.SessionClient || kind == transaction.OutboxClient
}
