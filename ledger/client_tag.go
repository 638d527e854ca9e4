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
	return bytes.Contains(clientID, tag) || bytes.Contains(principal, tag)
}
