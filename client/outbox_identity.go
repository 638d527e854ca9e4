package client

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// requestNumberRandomBits are the low bits of a request number, below the Unix time in milliseconds.
	requestNumberRandomBits = 20
	// maxRequestMilliseconds keeps request numbers below 2^63 with any clock.
	maxRequestMilliseconds = 1 << 42
)

// entryIdentity determines the request ID of an outbox entry. It is stored with the entry, so every copy of
// the directory sends that entry under one ID. It is random, so entries that copies append later get distinct IDs.
//
// Invariant: a client ID has at most one sent request without a durable acknowledgement, and no date. The
// cluster keeps the last outcome of such a client for ever, so no outcome expires before it is handled.
type entryIdentity struct {
	ClientID string `json:"client_id"`
	// ClientIndex differs among any maxOutboxBatchEntries consecutive pending entries.
	ClientIndex   uint   `json:"client_index"`
	RequestNumber uint64 `json:"request_number"`
	// DirectoryInode and OriginChangeTime, in Unix nanoseconds, each identify the directory in which the entry was appended.
	DirectoryInode   uint64 `json:"directory_inode"`
	OriginChangeTime int64  `json:"origin_ctime_ns,omitzero"`
	// LedgerTag is that of the ledger which the outbox knew when the entry was appended, if any.
	LedgerTag string `json:"ledger_tag,omitzero"`
}

// generateSuccessor returns the identity of the next entry. isPending states that the entry of i has no acknowledgement.
func (i entryIdentity) generateSuccessor(clientID string, directoryInode uint64, isPending bool) entryIdentity {
	next := entryIdentity{ClientID: clientID, DirectoryInode: directoryInode}
	if isPending {
		next.ClientIndex = (i.ClientIndex + 1) % maxOutboxBatchEntries
	}
	// The time puts the new entries of a restored directory above the numbers that have expired since its backup.
	milliseconds := uint64(min(max(time.Now().UnixMilli(), 0), maxRequestMilliseconds))
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	next.RequestNumber = max(i.RequestNumber, milliseconds<<requestNumberRandomBits) + 1 + binary.LittleEndian.Uint64(random[:])%(1<<requestNumberRandomBits)
	return next
}

// getAge returns the time since the append.
func (i entryIdentity) getAge() time.Duration {
	return time.Since(time.UnixMilli(int64(i.RequestNumber >> requestNumberRandomBits)))
}

func (i entryIdentity) getRequestID(ledgerTag string) RequestID {
	return RequestID{ClientID: fmt.Sprintf("%s.%d%s", i.ClientID, i.ClientIndex, ledgerTag), Number: i.RequestNumber}
}
