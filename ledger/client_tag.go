package ledger

import "bytes"

// clientTagDigits of a ledger ID distinguish it from its ancestors.
const clientTagDigits = 8

// GetClientTag returns the text that marks a client ID as created for the ledger ledgerID.
func GetClientTag(ledgerID string) string {
	return "@" + ledgerID[:min(clientTagDigits, len(ledgerID))]
}

// AcceptsClientID reports whether a new request of clientID may execute. A
// restored ledger cannot know every request that its parent answered, but none of
// those has the tag of a ledger that did not exist yet.
func (g *Genesis) AcceptsClientID(clientID []byte) bool {
	return g.GetContinuedGenesis() == nil || g.Parent.KeepsClientIDs || bytes.Contains(clientID, []byte(GetClientTag(g.LedgerID)))
}
