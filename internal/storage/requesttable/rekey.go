package requesttable

import (
	"bytes"
	"cmp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Earlier cluster versions stored outcomes under a principal and a ledger's tag. The upgrade to version 3 merges those source
// rows into one row for each new key. The old keys stay, since a chosen ID of the same form may still use one.

// retiredClaimSuffix follows the principal in the claim of an outbox entry to which release 0.2.0 answered ledger_restored.
const retiredClaimSuffix = "(retired)"

// sourceKind says what a source row contributes.
type sourceKind uint8

const (
	notASource sourceKind = iota
	sessionSource
	sessionClaimSource
	importSource
	outboxSource
	outboxClaimSource
)

// classifySource also returns the row's principal, and the part of its client ID from which the new key derives.
func classifySource(name []byte) (_ sourceKind, principal, clientName []byte) {
	principal, clientID, _ := bytes.Cut(name, []byte(transaction.ClientKeySeparator))
	kind, clientName := transaction.ClassifyClientID(clientID)
	opening, _, mayBeOutbox := transaction.SplitLegacyOutboxID(clientID)
	claimTag, isClaim := bytes.CutPrefix(principal, []byte(transaction.ClaimPrincipal))
	switch {
	case kind == transaction.SessionClient && !isClaim:
		return sessionSource, principal, clientName
	// Release 0.2.0 claims only IDs with an index, so no caller can have forged this one.
	case kind == transaction.SessionClient && len(clientName) == len(clientID):
		return sessionClaimSource, nil, clientName
	case kind == transaction.ImportClient && !isClaim:
		return importSource, principal, clientName
	// The copy of a chosen ID's row does no harm, since only a stated outbox entry reads it.
	case kind == transaction.ChosenClient && mayBeOutbox && !isClaim:
		return outboxSource, principal, opening
	case kind == transaction.ChosenClient && mayBeOutbox && len(claimTag) > 0:
		return outboxClaimSource, nil, opening
	}
	return notASource, nil, nil
}

// AppendRekeyedName appends the key of version 3 that takes the outcomes of the client name, and reports whether there is one.
func AppendRekeyedName(buffer, name []byte) (_ []byte, isSource bool) {
	kind, principal, clientName := classifySource(name)
	switch kind {
	case notASource:
		return buffer, false
	case outboxSource, outboxClaimSource:
		return transaction.AppendLegacySessionID(append(buffer, transaction.ClientKeySeparator...), clientName), true
	default:
		return transaction.AppendClientKey(buffer, ledger.ClusterVersion3, principal, clientName), true
	}
}

// IsRekeyedName reports whether name can be a result of AppendRekeyedName. A row of that name is then one of its own sources.
func IsRekeyedName(name []byte) bool {
	if kind, _, _ := classifySource(name); kind != sessionSource && kind != importSource {
		return false
	}
	rekeyed, _ := AppendRekeyedName(nil, name)
	return bytes.Equal(rekeyed, name)
}

// VisitActiveRows passes each active client to visit, in no order, as a row with all its outcomes.
func (t *Table) VisitActiveRows(visit func(name string, row InactiveClient) error) error {
	for name, active := range t.clients {
		if err := visit(name, active.shrinkToRow(active.countEntries())); err != nil {
			return err
		}
	}
	return nil
}

// RemoveRekeyedClients drops each active client that would hide the merged row of its name. The caller excludes the readers of t.
func (t *Table) RemoveRekeyedClients() {
	for name, active := range t.clients {
		if IsRekeyedName([]byte(name)) {
			t.deactivateClient(active)
		}
	}
}

// SourceRow is a client of an earlier cluster version, with the result of InactiveClient.Encode.
type SourceRow struct {
	Name, Value []byte
}

// RowMerger computes the row of one new key. It is safe for concurrent use.
type RowMerger struct {
	retiredClaims map[transaction.Fingerprint]bool
}

// NewRowMerger takes the name of every principal that has existed.
func NewRowMerger(principalNames []string) RowMerger {
	m := RowMerger{retiredClaims: map[transaction.Fingerprint]bool{}}
	// The empty name is that of an insecure cluster.
	for _, name := range slices.Concat(principalNames, []string{""}) {
		m.retiredClaims[transaction.ComputeClaimFingerprint([]byte(name+retiredClaimSuffix))] = true
	}
	return m
}

// MergeRows takes all rows with one result of AppendRekeyedName, in any order. It returns their encoded union, or nil if that is empty.
func (m RowMerger) MergeRows(sources []SourceRow) ([]byte, error) {
	claims, err := listSessionClaims(sources)
	if err != nil {
		return nil, err
	}
	merged := window{buffer: make([]entry, 0, len(sources)+1)}
	var owner entry
	var ownerLastNumber uint64
	for _, source := range sources {
		kind, principal, _ := classifySource(source.Name)
		// A node of release 0.2.0 lets any writer use a session's public ID, so only the rows of the session's owner count.
		isForeign := kind == sessionSource && len(claims) > 0 && !slices.Contains(claims, transaction.ComputeClaimFingerprint(principal))
		if isForeign || kind == sessionClaimSource {
			continue
		}
		row, err := DecodeInactiveClient(source.Value)
		if err != nil {
			return nil, err
		}
		merged.expiredThrough = max(merged.expiredThrough, row.expiredThrough)
		if kind == outboxClaimSource {
			merged.buffer = m.appendRetiredClaims(merged.buffer, row)
		} else {
			merged.buffer = row.appendEntries(merged.buffer)
		}
		// The principal with the last entry is the one that goes on sending.
		if sender := newOwnerEntry(principal); kind == outboxSource && cmp.Or(cmp.Compare(row.GetLastNumber(), ownerLastNumber), cmp.Compare(sender.fingerprint, owner.fingerprint)) > 0 {
			owner, ownerLastNumber = sender, row.GetLastNumber()
		}
	}
	// The number of a zero owner counts as expired.
	merged.buffer = merged.removeExpired(append(merged.buffer, owner))
	// Of two outcomes of one number, a commit is kept rather than a refusal, and that rather than a void.
	slices.SortFunc(merged.buffer, func(left, right entry) int {
		return cmp.Or(compareEntries(left, right), cmp.Compare(right.term, left.term), cmp.Compare(left.detail, right.detail), cmp.Compare(left.fingerprint, right.fingerprint))
	})
	merged.buffer = slices.CompactFunc(merged.buffer, func(left, right entry) bool { return left.number == right.number })
	if len(merged.buffer) == 0 && merged.expiredThrough == 0 {
		return nil, nil
	}
	return merged.shrinkToRow(transaction.RetainedOutcomeCount).Encode(), nil
}

func listSessionClaims(sources []SourceRow) (claims []transaction.Fingerprint, _ error) {
	for _, source := range sources {
		if !bytes.HasPrefix(source.Name, []byte(transaction.ClaimPrincipal)) {
			continue
		}
		row, err := DecodeInactiveClient(source.Value)
		if err != nil {
			return nil, err
		}
		if kind, _, _ := classifySource(source.Name); kind == sessionClaimSource {
			for _, claim := range row.appendEntries(nil) {
				claims = append(claims, claim.fingerprint)
			}
		}
	}
	return claims, nil
}

// appendRetiredClaims appends a void outcome for each retired claim, so that no copy of the outbox executes its entry.
func (m RowMerger) appendRetiredClaims(entries []entry, claims InactiveClient) []entry {
	for _, claim := range claims.appendEntries(nil) {
		if m.retiredClaims[claim.fingerprint] {
			entries = append(entries, newEntry(claim.number, transaction.VoidOutcome))
		}
	}
	return entries
}
