package ledger

import "bytes"

// clientTagDigits of a ledger ID distinguish it from its ancestors.
const clientTagDigits = 8

// GetClientTag returns the text that marks a client ID or a principal as created for the ledger ledgerID.
func GetClientTag(ledgerID string) string {
	return "@" + ledgerID[:min(clientTagDigits, len(ledgerID))]
}

// AcceptsClient reports whether a new request of that principal and client ID may
// execute. A restored ledger cannot know every request that its parent answered,
// but none of those has the tag of a ledger that did not exist yet.
func (g *Genesis) AcceptsClient(principal, clientID []byte) bool {
	if g.GetContinuedGenesis() == nil || g.Parent.KeepsClientIDs {
		return true
	}
	tag := []byte(GetClientTag(g.LedgerID))
	return bytes.Contains(clientID, tag) || bytes.Contains(principal, tag) || g.Parent.IsComplete && g.Parent.Genesis.AcceptsClient(principal, clientID)
}

// RetiresRequests reports whether an ancestor may have answered a request that this ledger does not know, and must not execute.
func (g *Genesis) RetiresRequests() bool {
	return g.Parent != nil && !g.Parent.KeepsClientIDs && (!g.Parent.IsComplete || g.Parent.Genesis.RetiresRequests())
}

// AcceptsFirstLedger reports whether a request without an outcome may execute, if it was first sent to the ledger whose ID starts with prefix.
func (g *Genesis) AcceptsFirstLedger(prefix []byte) bool {
	return !g.RetiresRequests() || bytes.HasPrefix([]byte(g.LedgerID), prefix) || g.Parent.IsComplete && g.Parent.Genesis.AcceptsFirstLedger(prefix)
}
