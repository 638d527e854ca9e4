package client

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// requestNumberRandomBits is the size of the random step between request numbers, and the shift of the Unix time in milliseconds.
	requestNumberRandomBits = 20
	// maxRequestMilliseconds keeps request numbers below 2^63 with any clock.
	maxRequestMilliseconds = 1 << 42
)

// entryIdentity determines the request ID of an outbox entry. It is stored with the entry, so every copy of the
// directory sends that entry under one ID. Each opening has its own session, so later entries of copies differ.
//
// Invariant: a session has no date, and at most maxOutboxBatchEntries sent requests without a durable acknowledgement.
// The cluster keeps that many outcomes of such a session for ever, so none expires before it is handled.
type entryIdentity struct {
	Label         string `json:"client_id"`
	Session       string `json:"session,omitzero"`
	RequestNumber uint64 `json:"request_number"`
	// ClientIndex and LedgerTag complete the client ID of an entry of format 2, which has no Session.
	ClientIndex uint   `json:"client_index,omitzero"`
	LedgerTag   string `json:"ledger_tag,omitzero"`
}

// generateRequestNumber returns a number above previous. Time and chance make it unique among the copies of a directory too.
// The pending entries of a batch differ modulo its size, by which cluster version 2 divides a session.
func generateRequestNumber(previous uint64, isPreviousPending bool) uint64 {
	milliseconds := uint64(min(max(time.Now().UnixMilli(), 0), maxRequestMilliseconds))
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	quotient := max(previous, milliseconds<<requestNumberRandomBits)/maxOutboxBatchEntries + 1 + binary.LittleEndian.Uint64(random[:])%(1<<requestNumberRandomBits)
	if !isPreviousPending {
		return quotient * maxOutboxBatchEntries
	}
	return quotient*maxOutboxBatchEntries + (previous+1)%maxOutboxBatchEntries
}

func (i entryIdentity) getRequestID() RequestID {
	if i.Session == "" {
		return RequestID{ClientID: fmt.Sprintf("%s.%d%s", i.Label, i.ClientIndex, i.LedgerTag), Number: i.RequestNumber}
	}
	return RequestID{ClientID: ledger.FormatSessionID(i.Label, i.Session), Number: i.RequestNumber, Session: i.Session}
}
