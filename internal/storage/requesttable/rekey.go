package requesttable

import (
	"bytes"
	"cmp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// retiredClaimSuffix follows the principal in the claim of an outbox entry to which release 0.2.0 answered ledger_restored.
const retiredClaimSuffix = "(retired)"

// Rekeyer copies the outcomes that earlier cluster versions stored under a principal and a
// ledger's tag to the keys of version 3. Its result depends neither on the order of the
// rows, nor on whether it also gets outdated rows of a client, which a compaction may have dropped.
type Rekeyer struct {
	retiredClaims map[transaction.Fingerprint]bool
	rows          map[string]window
	// sessionRows wait for sessionClaims, which has the fingerprints of each session's claims.
	sessionRows   []sessionRow
	sessionClaims map[string][]transaction.Fingerprint

	lastOpening, lastOpeningKey string
	// rowEntries is reused for each row. Garbage would raise the peak memory of the upgrade.
	rowEntries []entry
}

type sessionRow struct {
	key string
	// ownerClaim is the fingerprint of a claim for the row's principal.
	ownerClaim transaction.Fingerprint
	window
}

// NewRekeyer takes the name of every principal that has existed.
func NewRekeyer(principalNames []string) *Rekeyer {
	r := &Rekeyer{retiredClaims: map[transaction.Fingerprint]bool{}, rows: map[string]window{}, sessionClaims: map[string][]transaction.Fingerprint{}}
	// The empty name is that of an insecure cluster.
	for _, name := range slices.Concat(principalNames, []string{""}) {
		r.retiredClaims[transaction.ComputeClaimFingerprint([]byte(name+retiredClaimSuffix))] = true
	}
	return r
}

// AddRow takes the key and the value of an inactive client's row.
func (r *Rekeyer) AddRow(name, value []byte) error {
	row, err := DecodeInactiveClient(value)
	if err == nil {
		r.rowEntries = row.appendEntries(r.rowEntries[:0])
		r.addWindow(name, window{buffer: r.rowEntries, expiredThrough: row.expiredThrough})
	}
	return err
}

func (r *Rekeyer) addWindow(name []byte, source window) {
	principal, clientID, _ := bytes.Cut(name, []byte(transaction.ClientKeySeparator))
	kind, clientName := transaction.ClassifyClientID(clientID)
	opening, _, mayBeOutbox := transaction.SplitLegacyOutboxID(clientID)
	claimTag, isClaim := bytes.CutPrefix(principal, []byte(transaction.ClaimPrincipal))
	switch {
	case kind == transaction.SessionClient && !isClaim:
		source.buffer = slices.Clone(source.buffer)
		r.sessionRows = append(r.sessionRows, sessionRow{getSessionKey(clientID), transaction.ComputeClaimFingerprint(principal), source})
	// Release 0.2.0 claims only IDs with an index, so no caller can have forged this one.
	case kind == transaction.SessionClient && len(clientName) == len(clientID):
		for _, claim := range source.getEntries() {
			r.sessionClaims[getSessionKey(clientID)] = append(r.sessionClaims[getSessionKey(clientID)], claim.fingerprint)
		}
	case kind == transaction.ImportClient && !isClaim:
		r.mergeWindow(string(transaction.AppendClientKey(nil, ledger.ClusterVersion3, principal, clientID)), source)
	// The copy of a chosen ID's row does no harm, since only a stated outbox entry reads it.
	case kind == transaction.ChosenClient && mayBeOutbox && !isClaim:
		r.mergeWindow(r.getOpeningKey(opening), source)
	case kind == transaction.ChosenClient && mayBeOutbox && len(claimTag) > 0:
		r.mergeWindow(r.getOpeningKey(opening), window{buffer: r.convertRetiredClaims(source.getEntries()), expiredThrough: source.expiredThrough})
	}
}

func getSessionKey(sessionID []byte) string {
	return string(transaction.AppendClientKey(nil, ledger.ClusterVersion3, nil, sessionID))
}

// getOpeningKey hashes each opening once, since its stored rows are adjacent.
func (r *Rekeyer) getOpeningKey(opening []byte) string {
	if r.lastOpeningKey == "" || r.lastOpening != string(opening) {
		r.lastOpening, r.lastOpeningKey = string(opening), getSessionKey(transaction.FormatLegacySessionID(opening))
	}
	return r.lastOpeningKey
}

func (r *Rekeyer) mergeWindow(key string, source window) {
	target := r.rows[key]
	target.expiredThrough = max(target.expiredThrough, source.expiredThrough)
	target.buffer = target.removeExpired(append(target.buffer, source.getEntries()...))
	r.rows[key] = target
}

// convertRetiredClaims returns a void outcome for each retired claim, so that no copy of the outbox executes its entry.
func (r *Rekeyer) convertRetiredClaims(claims []entry) (voids []entry) {
	for _, claim := range claims {
		if r.retiredClaims[claim.fingerprint] {
			voids = append(voids, newEntry(claim.number, transaction.VoidOutcome))
		}
	}
	return voids
}

// AddActiveClients takes the clients of table. It must not run beside Table.ApplyBatch.
func (r *Rekeyer) AddActiveClients(table *Table) {
	for name, active := range table.clients {
		r.addWindow([]byte(name), active.window)
	}
}

// StoreRows makes each new key an inactive client that has all its outcomes. The caller excludes the readers of table.
// The old keys stay, since a chosen ID of the same form may still use one.
func (r *Rekeyer) StoreRows(table *Table, storeInactive func(name string, row InactiveClient)) {
	for _, row := range r.sessionRows {
		// A node of release 0.2.0 lets any writer use a session's public ID, so only the rows of the session's owner count.
		if claims := r.sessionClaims[row.key]; len(claims) == 0 || slices.Contains(claims, row.ownerClaim) {
			r.mergeWindow(row.key, row.window)
		}
	}
	for name, merged := range r.rows {
		delete(r.rows, name)
		// Of two outcomes of one number, a commit is kept rather than a refusal, and that rather than a void.
		slices.SortFunc(merged.buffer, func(left, right entry) int {
			return cmp.Or(compareEntries(left, right), cmp.Compare(right.term, left.term), cmp.Compare(left.detail, right.detail), cmp.Compare(left.fingerprint, right.fingerprint))
		})
		merged.buffer = slices.CompactFunc(merged.buffer, func(left, right entry) bool { return left.number == right.number })
		if len(merged.buffer) == 0 && merged.expiredThrough == 0 {
			continue
		}
		if active := table.clients[name]; active != nil {
			table.deactivateClient(active)
		}
		storeInactive(name, merged.shrinkToRow(transaction.RetainedOutcomeCount))
	}
}
