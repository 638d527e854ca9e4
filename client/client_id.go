package client

import (
	"cmp"
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// clientIdentity is the client ID under which a Client or a Stream numbers its requests.
//
// A restored ledger executes a request only if the client ID has that ledger's tag. A generated
// ID takes the tag when the ledger asks for it. This is safe because a Client accepts answers
// from one ledger only, and the request without the tag never executes there.
//
// A generated ID is also dated, so that the cluster can forget it, and takes a new date long before then.
type clientIdentity struct {
	base string
	// mayTakeTag is false for an ID that the caller chose, and may have sent to the ledger's parent.
	mayTakeTag bool
	isDated    bool
	clock      *clusterClock

	mutex sync.Mutex
	date  time.Time
	tag   string
	// current is base, the date and tag, or empty after a change of those.
	current string
}

const (
	maxClientIDAge = 24 * time.Hour
	// maxDatedBaseBytes leaves room for a date and a tag.
	maxDatedBaseBytes = transaction.MaxClientIDBytes - len("~t1234567890@12345678")
)

// generateClientID appends 80 random bits to name.
func generateClientID(name string) string {
	clientID := strings.ToLower(rand.Text()[:16])
	if name != "" {
		clientID = name + "." + clientID
	}
	return clientID
}

func generateIdentity(name string, clock *clusterClock) *clientIdentity {
	clientID := generateClientID(name)
	return &clientIdentity{base: clientID, clock: clock, mayTakeTag: true, isDated: len(clientID) <= maxDatedBaseBytes}
}

func (i *clientIdentity) getClientID() string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isDated {
		if now := i.clock.getTime(); now.Sub(i.date).Abs() > maxClientIDAge {
			i.date, i.current = now, ""
		}
	}
	if i.current == "" {
		i.current = i.formatUntaggedID(i.date) + i.tag
	}
	return i.current
}

func (i *clientIdentity) formatUntaggedID(date time.Time) string {
	if !i.isDated {
		return i.base
	}
	return i.base + ledger.FormatClientDate(date)
}

// isUntaggedID reports whether clientID is one of i, of any date, without a tag.
func (i *clientIdentity) isUntaggedID(clientID string) bool {
	date, _ := ledger.ParseClientDate([]byte(clientID))
	return strings.HasPrefix(clientID, i.base) && clientID == i.formatUntaggedID(time.UnixMicro(int64(date)))
}

// isTaggable reports whether request id is sent again, with addTag, after ErrLedgerRestored.
func (i *clientIdentity) isTaggable(id RequestID) bool {
	return i.mayTakeTag && i.isUntaggedID(id.ClientID)
}

// addTag returns the client ID for the ledger ledgerID, which all later requests have too.
func (i *clientIdentity) addTag(ledgerID string) string {
	i.mutex.Lock()
	i.tag, i.current = cmp.Or(i.tag, ledger.GetClientTag(ledgerID)), ""
	i.mutex.Unlock()
	return i.getClientID()
}
