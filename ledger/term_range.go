package ledger

import (
	"crypto/rand"
	"encoding/binary"
)

const (
	// maxTermLead bounds the elections that one copy of a ledger can lack: 25 years of one every 3 s.
	maxTermLead = 1 << 28
	// firstTermChoiceCount makes it improbable that two restores of one source share a term. About 4,000 successive restores fit below maxFirstTerm.
	firstTermChoiceCount = 1 << 40
)

// DrawFirstTerm returns the first term of a ledger that continues a source with terms through highestTerm. It exceeds every
// term of that source's ledger. Its distance is random, because restores share no state, and a wrong clock would give them no order.
func DrawFirstTerm(highestTerm Term) Term {
	var randomBytes [8]byte
	_, _ = rand.Read(randomBytes[:]) // Never fails.
	return highestTerm + maxTermLead + 1 + Term(binary.LittleEndian.Uint64(randomBytes[:])%firstTermChoiceCount)
}

// GetTermLimit returns the highest term that the ledger of g can have, for a node that has applied appliedTerm.
// An ID with a higher term belongs to another ledger, such as another restore of the same source.
func (g *Genesis) GetTermLimit(appliedTerm Term) Term {
	if g.Parent != nil {
		appliedTerm = max(appliedTerm, g.Parent.FirstTerm)
	}
	return appliedTerm + maxTermLead
}
