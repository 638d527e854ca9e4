package restore

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/ledger"
)

// selectSuccessionKey makes the new ledger name t.SuccessionKey, unless a discarded transaction has replaced that key.
// The clients may know a later key than the source does.
func (t Target) selectSuccessionKey(parent *ParentState) {
	if t.SuccessionKey == nil {
		return
	}
	key, settings := succession.GetPublicKey(t.SuccessionKey), &parent.merged.Succession
	if slices.Contains(parent.merged.ReplacedSuccessionKeys, key) {
		parent.AddWarning("the succession key %s was replaced later; only clients that have not learned of that will follow, and the new ledger names no key", key)
		return
	}
	isNewest := slices.ContainsFunc(parent.merged.Settings, func(change continuation.SettingChange) bool {
		return change.Kind == continuation.KindSuccessionKey && change.Name == string(key)
	})
	if key != settings.PublicKey && !isNewest {
		parent.AddWarning("the succession key is %s, and the kept state names %q; only clients that have learned the former will follow", key, settings.PublicKey)
	}
	settings.PublicKey = key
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
