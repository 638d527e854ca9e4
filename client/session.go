package client

import (
	"crypto/rand"
	"strconv"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	maxClientIDAge = 24 * time.Hour
	// sessionSuffixBytes end the public ID of a session.
	sessionSuffixBytes = len(ledger.SessionMarker) + ledger.HashedIDDigits
	// maxClientNameBytes leaves room for a date and that suffix in a client ID of 128 bytes.
	maxClientNameBytes = 128 - len("~t1234567890") - sessionSuffixBytes
)

// RequestID identifies a request across retries, nodes and processes.
type RequestID struct {
	// ClientID is the ID that the ledger shows.
	ClientID string
	// Number starts at 1 and increases per client.
	Number uint64
	// Session is the secret of a generated ClientID, which another Client needs to repeat the request.
	// An Error and a Submission have it. A Result, which equals what history shows, does not.
	Session string
}

// getLabel returns the client_id of a request, to which a node appends the hash of Session.
func (id RequestID) getLabel() string {
	if id.Session == "" {
		return id.ClientID
	}
	return id.ClientID[:max(len(id.ClientID)-sessionSuffixBytes, 0)]
}

// appendJSONPrefix starts a transaction's object, which appendContentJSON completes.
func (id RequestID) appendJSONPrefix(buffer []byte) []byte {
	return append(strconv.AppendUint(append(id.appendClientJSON(buffer), `"request_number":`...), id.Number, 10), ',')
}

func (id RequestID) appendClientJSON(buffer []byte) []byte {
	buffer = append(buffer, '{')
	if label := id.getLabel(); label != "" {
		buffer = append(appendString(append(buffer, `"client_id":`...), label), ',')
	}
	if id.Session != "" {
		buffer = append(appendString(append(buffer, `"session":`...), id.Session), ',')
	}
	return buffer
}

// clientSession is the identity under which a Client or a Stream numbers its requests. The cluster scopes it
// to no principal and no ledger. Its ID has a date, so that the cluster can forget it, and takes a new one daily.
type clientSession struct {
	name string
	// secret and suffix are empty if the caller chose name as the whole client ID.
	secret, suffix string
	clock          *clusterClock

	mutex    sync.Mutex
	date     time.Time
	clientID string
}

func generateSession(name string, clock *clusterClock) *clientSession {
	secret := rand.Text()
	return &clientSession{name: name, secret: secret, suffix: ledger.FormatSessionID("", secret), clock: clock}
}

// getRequestID returns the ID of a number that has not been sent.
func (s *clientSession) getRequestID(number uint64) RequestID {
	if s.secret == "" {
		return RequestID{ClientID: s.name, Number: number}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.clock.getTime(); now.Sub(s.date).Abs() > maxClientIDAge {
		s.date, s.clientID = now, s.name+ledger.FormatClientDate(now)+s.suffix
	}
	return RequestID{ClientID: s.clientID, Number: number, Session: s.secret}
}

// hasClientID reports whether clientID is one of s, of any date.
func (s *clientSession) hasClientID(clientID string) bool {
	if s.secret == "" {
		return clientID == s.name
	}
	return strings.HasSuffix(clientID, s.suffix)
}
