package requesttable

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// A legacy session holds the entries of one opening of a 0.2.0 outbox. Its ID is public after its first commit, and every
// principal may send under it, since a copy of the outbox may have other credentials.
//
// Invariant: only the decisions of the session's owner, its first sender, enter its window, so no other principal can expire
// a number. Each decision of another principal is a row of its own, which never expires. A lookup reads both, so
// an entry executes once whichever principal is the owner.

// ownerNumber is that of the entry which names the owner. It is above the number of every outbox entry, so it never expires.
const ownerNumber = math.MaxUint64 - 1

func newOwnerEntry(principal []byte) entry {
	return entry{number: ownerNumber, fingerprint: transaction.Fingerprint(xxhash.Sum64(principal))}
}

// FormatForeignEntryName returns the client whose row has the outcome of number, if a principal other than the owner of the legacy
// session sent it. Its first byte is not UTF-8, so no principal shares it and no date expires it.
func FormatForeignEntryName(sessionKey []byte, number uint64) []byte {
	return fmt.Appendf(nil, "\xfe%s#%x", sessionKey, number)
}

// GetTableKey returns the key of the client that Table.ApplyBatch activates for decision.
func (l Limits) GetTableKey(decision *transaction.Decision) []byte {
	if _, key, isLegacy := transaction.SplitLegacyDecisionClient(decision.Client); isLegacy && l.HasClientKinds {
		return key
	}
	return decision.Client
}

// applyLegacyDecision reports false, and changes nothing, unless decision is that of a legacy session.
func (t *Table) applyLegacyDecision(decision *transaction.Decision, now ledger.Timestamp, stored map[string]InactiveClient, storeInactive func(name string, row InactiveClient)) bool {
	sender, key, isLegacy := transaction.SplitLegacyDecisionClient(decision.Client)
	if !isLegacy || !t.limits.HasClientKinds {
		return false
	}
	session := t.clients[string(key)]
	if session == nil {
		session = t.activateClient(string(key), stored)
	}
	t.recordActivity(session, now)
	senderEntry, decided := newOwnerEntry(sender), newEntry(decision.Number, decision.Outcome)
	t.insertEntry(session, senderEntry) // An earlier owner stays.
	if _, owner := session.getOutcome(ownerNumber); owner.Fingerprint == senderEntry.fingerprint {
		t.insertEntry(session, decided)
	} else {
		storeInactive(string(FormatForeignEntryName(key, decision.Number)), InactiveClient{highest: decided})
	}
	return true
}
