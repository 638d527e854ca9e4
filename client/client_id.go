package client

import (
	"crypto/rand"
	"strings"
	"sync/atomic"

	"hubbard.example/ledgerkv/ledger"
)

// clientIdentity is the client ID under which a Client or a Stream numbers its requests.
//
// A restored ledger executes a request only if the client ID has that ledger's tag. A generated
// ID takes the tag when the ledger asks for it. This is safe because a Client accepts answers
// from one ledger only, and the request without the tag never executes there.
type clientIdentity struct {
	untagged string
	// mayTakeTag is false for an ID that the caller chose, and may have sent to the ledger's parent.
	mayTakeTag bool
	tagged     atomic.Pointer[string]
}

// generateIdentity appends 80 random bits to name.
func generateIdentity(name string) *clientIdentity {
	clientID := strings.ToLower(rand.Text()[:16])
	if name != "" {
		clientID = name + "." + clientID
	}
	return &clientIdentity{untagged: clientID, mayTakeTag: true}
}

func (i *clientIdentity) getClientID() string {
	if tagged := i.tagged.Load(); tagged != nil {
		return *tagged
	}
	return i.untagged
}

// isTaggable reports whether request id is sent again, with addTag, after ErrLedgerRestored.
func (i *clientIdentity) isTaggable(id RequestID) bool {
	return i.mayTakeTag && id.ClientID == i.untagged
}

// addTag returns the client ID for the ledger ledgerID, which all later requests have too.
func (i *clientIdentity) addTag(ledgerID string) string {
	i.tagged.CompareAndSwap(nil, new(i.untagged+ledger.GetClientTag(ledgerID)))
	return *i.tagged.Load()
}
