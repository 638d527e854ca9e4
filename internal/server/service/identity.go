package service

import (
	"bytes"
	"encoding/binary"
	"regexp"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// minTimeBasedNumber is the request number of an outbox entry that was appended in 2004.
const minTimeBasedNumber = 1 << 60

// earlierOpeningPattern matches what the clients of release 0.2.0-dev generate. Their outboxes state nothing, and cannot be served safely.
var earlierOpeningPattern = regexp.MustCompile(`(^|\.)([a-z2-7]{16}|[0-9a-f]{20})$`)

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
	if len(call.Scope.BatchLedger) > 0 {
		request.FirstLedger, request.IsLegacyOutboxEntry = call.Scope.BatchLedger, true
	}
	if failure := s.checkStandbyTag(call, request); failure != nil {
		return failure
	}
	kind, name := transaction.ClassifyClientID(request.ClientID)
	opening, tag, hasIndex := transaction.SplitLegacyOutboxID(request.ClientID)
	hasFirstLedger, hasOutboxForm := len(request.FirstLedger) > 0, hasIndex && len(tag) > 0
	switch {
	case request.IsLegacyOutboxEntry && (!hasIndex || !hasFirstLedger || request.Order.IsOrdered):
		return NewError(CodeInvalidRequest, "the entry of an outbox of release 0.2.0 needs a client_id that ends in a dot and an index, and first_ledger, and takes no after").SetPart(PartHeader)
	// The outcomes of such an entry are shared by all principals, and finalizing has copied those of every chosen ID that ends in an index.
	case request.IsLegacyOutboxEntry && !mayBeRandomEntryID(opening, request.Number):
		return NewError(CodeInvalidRequest, "client_id %.80q with request_number %d is a chosen ID, and no entry of an outbox of release 0.2.0, whose ID is random and whose number holds the time",
			request.ClientID, request.Number).SetPart(PartHeader)
	case hasOutboxForm && !hasFirstLedger && request.Number >= minTimeBasedNumber && earlierOpeningPattern.Match(opening):
		return NewError(CodeUpgradeRequired, "client_id %.80q has the form of an outbox entry from before release 0.2.0; "+
			"upgrade the client and send the entry again or, if it is a chosen ID, give first_ledger", request.ClientID)
	// The client may correct the earlier line and send it again.
	case call.lines.hasInvalidLine && (request.Order.IsOrdered || request.IsLegacyOutboxEntry):
		return errEarlierLine
	case hasFirstLedger && (s.retiresRequests() && !s.genesis.AcceptsFirstLedger(request.FirstLedger) || isUnrelatedLedger(s.genesis, request.FirstLedger)):
		request.Origin = transaction.OriginEarlier
	// The leader takes an ID of an outbox's form without an origin for an entry that it must not execute.
	case hasFirstLedger, kind == transaction.SessionClient, kind == transaction.IdempotencyKeyClient,
		hasOutboxForm && (!s.isRestored() || s.genesis.AcceptsClient(call.principal.GetNameBytes(), request.ClientID)):
		request.Origin = transaction.OriginCurrent
	case kind == transaction.ChosenClient && !request.Order.IsOrdered:
		return nil
	}
	if !s.hasClusterVersion3(call) {
		if isAdapted, failure := s.serveAtVersion2(call, request, kind, name); isAdapted || failure != nil {
			return failure
		}
	}
	if request.IsLegacyOutboxEntry {
		request.ClientID = transaction.AppendLegacySessionID(nil, opening)
	}
	return nil
}

// mayBeRandomEntryID reports whether an outbox of release 0.2.0 can have generated the request ID. Its clock may have shown 1970.
func mayBeRandomEntryID(opening []byte, number uint64) bool {
	const minRandomBytes = 16
	randomPart := opening[bytes.LastIndexByte(opening, '.')+1:]
	return number >= minTimeBasedNumber || number>>outboxNumberTimeShift > 0 && len(randomPart) >= minRandomBytes
}

func (s *Service) isRestored() bool {
	return s.genesis != nil && s.genesis.Parent != nil
}

// isUnrelatedLedger reports whether prefix names neither the ledger of genesis, which may be nil, nor one that it continues. Such a ledger,
// for example a restore of this one, may have executed the request. A restore decides by its own rule, so the result is then false.
func isUnrelatedLedger(genesis *ledger.Genesis, prefix []byte) bool {
	for ; genesis != nil && !bytes.HasPrefix([]byte(genesis.LedgerID), prefix); genesis = genesis.Parent.Genesis {
		if genesis.Parent == nil || !genesis.Parent.IsComplete || genesis.Parent.KeepsClientIDs {
			return genesis.Parent == nil
		}
	}
	return false
}

// retiresRequests reports whether a request that an earlier ledger may have answered must not execute in this one.
func (s *Service) retiresRequests() bool {
	return s.isRestored() && s.genesis.RetiresRequests()
}
