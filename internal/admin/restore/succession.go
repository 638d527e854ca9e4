package restore

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// readSuccession warns unless the kept state names t.SuccessionKey. The clients may know a later key than that state.
func (t Target) readSuccession(parent *ParentState) (settings succession.Settings, _ error) {
	entry, err := parent.Store.GetEntry([]byte(succession.SettingsKey))
	if err == nil {
		settings, err = succession.DecodeSettings(entry.Value)
	}
	if err != nil || t.SuccessionKey == nil {
		return settings, err
	}
	if key := succession.GetPublicKey(t.SuccessionKey); key != settings.PublicKey {
		parent.AddWarning("the succession key is %s, and the kept state names %q; only clients that have learned the former will follow", key, settings.PublicKey)
		settings.PublicKey = key
	}
	return settings, nil
}

// signSuccession returns the writes that make genesis the successor of replaced, and of each ancestor of that whose end is discarded.
func (t Target) signSuccession(settings succession.Settings, replaced, genesis *ledger.Genesis, result *NewLedger) []transaction.Write {
	var addresses, predecessorIDs []string
	for _, member := range t.Cluster.Members {
		addresses = append(addresses, member.ClientAddress)
	}
	for predecessorIDs = append(predecessorIDs, replaced.LedgerID); replaced.LedgerID != genesis.Parent.LedgerID; {
		replaced = replaced.Parent.Genesis
		predecessorIDs = append(predecessorIDs, replaced.LedgerID)
	}
	for _, id := range slices.Backward(predecessorIDs) {
		result.Statement = succession.NewStatement(id, genesis, addresses).Sign(t.SuccessionKey)
		settings = settings.AddStatement(result.Statement)
	}
	return []transaction.Write{{Key: []byte(succession.SettingsKey), Value: settings.Encode()}}
}
