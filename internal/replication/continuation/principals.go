package continuation

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// PrincipalChange describes a principal that a discarded transaction changed.
type PrincipalChange struct {
	Name string `json:"name"`
	// TransactionID is the last such transaction.
	TransactionID ledger.TransactionID `json:"transaction_id"`
	IsRevoked     bool                 `json:"revoked"`
	// IsReduced is set if the new ledger starts with a record that revokes the principal, removes rights or credentials, or lowers its rate limit.
	IsReduced bool `json:"reduced"`
	// NeedsCredential is set if the principal is not revoked, and has lost all of its credentials.
	NeedsCredential bool `json:"needs_credential"`
	// RateLimit is the merged limit if that is lower than at the kept version.
	RateLimit access.RateLimit `json:"rate_limit,omitzero"`
}

// decodePrincipal takes an invalid record for a revocation, as a node does.
func decodePrincipal(name string, value []byte) access.Record {
	record, err := access.DecodeRecord(value)
	if err != nil || record.Name != name {
		return access.Record{Name: name, Revoked: true}
	}
	return record
}

// pinHistory describes a certificate that the kept version or a discarded record pins.
type pinHistory struct {
	// holderNames ends with the last holder.
	holderNames []string
	// hasHolderWithoutGrants is set if some pin served to deny the certificate every right.
	hasHolderWithoutGrants bool
}

type pinHistories map[string]pinHistory

func (p pinHistories) addRecord(record *access.Record) {
	for _, hash := range access.ListNewPins(nil, record) {
		p[hash] = pinHistory{append(p[hash].holderNames, record.Name), p[hash].hasHolderWithoutGrants || len(record.Grants) == 0}
	}
}

// mergePrincipals intersects each principal's records. One that the kept version
// lacks matters only for its pins, or if it was revoked, since a revoked name is never issued again.
func (m *merger) mergePrincipals(writes []transaction.Item) {
	if len(writes) == 0 {
		return
	}
	records, pins := map[string]access.Record{}, pinHistories{}
	for _, key := range slices.Sorted(maps.Keys(m.keptValues)) {
		if name, isPrincipal := strings.CutPrefix(key, transaction.PrincipalKeyPrefix); isPrincipal {
			record := decodePrincipal(name, m.keptValues[key])
			records[name] = record
			pins.addRecord(&record)
		}
	}
	keptRecords, lastIDs := maps.Clone(records), map[string]ledger.TransactionID{}
	for _, write := range writes {
		name := string(write.Key[len(transaction.PrincipalKeyPrefix):])
		if access.CheckName(name) != nil {
			continue
		}
		record := decodePrincipal(name, write.Value)
		pins.addRecord(&record)
		if lastIDs[name] = write.ID; record.Revoked {
			records[name] = record
		} else if earlier, exists := records[name]; exists {
			records[name] = access.IntersectRecords(earlier, record)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lastIDs)) {
		record, exists := records[name]
		if !exists {
			continue
		}
		kept := keptRecords[name]
		change := PrincipalChange{Name: name, TransactionID: lastIDs[name], IsRevoked: record.Revoked, IsReduced: !record.IsEqual(&kept)}
		change.NeedsCredential = !record.Revoked && !slices.Contains(kept.Credentials, record.Credentials[0])
		if record.RateLimit != kept.RateLimit {
			change.RateLimit = record.RateLimit
		}
		if m.Principals = append(m.Principals, change); change.IsReduced {
			m.Transactions = append(m.Transactions, access.ListRecordWrites(&record))
		}
	}
	m.mergePins(records, pins, lastIDs)
}

// mergePins pins each certificate that has lost its pin in records to a principal without grants. A certificate
// without a pin authenticates by its common name, which no record shows, and so might gain another principal's rights.
func (m *merger) mergePins(records map[string]access.Record, pins pinHistories, lastIDs map[string]ledger.TransactionID) {
	var commonNameHolders []string
	for name, record := range records {
		for _, hash := range access.ListNewPins(nil, &record) {
			delete(pins, hash)
		}
		if slices.ContainsFunc(record.Credentials, func(credential access.Credential) bool { return credential.CommonName != "" }) {
			commonNameHolders = append(commonNameHolders, name)
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(pins)) {
		history := pins[hash]
		mayGainRights := len(commonNameHolders) > 1 ||
			len(commonNameHolders) == 1 && slices.ContainsFunc(history.holderNames, func(name string) bool { return name != commonNameHolders[0] })
		if !mayGainRights && !history.hasHolderWithoutGrants {
			continue
		}
		record := access.Record{Name: "restore-pin-" + hash[:16], Credentials: []access.Credential{{CertificateSHA256: hash}}}
		for suffix := 2; records[record.Name].Name != ""; suffix++ {
			record.Name = fmt.Sprintf("restore-pin-%s-%d", hash[:16], suffix)
		}
		records[record.Name] = record
		request := transaction.Request{Writes: access.ListRecordWrites(&record)}
		access.AddPinWrites(&request, nil, &record)
		m.Transactions = append(m.Transactions, request.Writes)
		holderName := history.holderNames[len(history.holderNames)-1]
		m.addResult(KindPin, hash, lastIDs[holderName], "Certificate %s was pinned to %q, which %s changed later. It is now pinned to %q, which has no grants, "+
			"so that no common name admits it. `ledgerkv principal revoke %s` releases it.", hash, holderName, lastIDs[holderName], record.Name, record.Name)
	}
}
