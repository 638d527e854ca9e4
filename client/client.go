// Package client is the Go client of ledgerkv.
//
// A call sends one request, under one request ID, to as many nodes as it takes
// to get a final response. The cluster executes a request ID at most once, so
// failover and hedging never duplicate a write. A failed write returns an
// [*Error] whose [Outcome] covers every attempt of the call.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
)

// The defaults of Options.
const (
	DefaultTimeout           = 30 * time.Second
	DefaultAttemptTimeout    = 5 * time.Second
	DefaultMinHedgeDelay     = 10 * time.Millisecond
	DefaultDiscoveryInterval = 30 * time.Second
)

// TransactionID names a transaction. It is written "term.sequence".
type TransactionID = ledger.TransactionID

// Options configures a Client. Only Endpoints is required.
type Options struct {
	// Endpoints are the nodes' client URLs, such as "http://127.0.0.1:7401".
	Endpoints []string
	// PreferredEndpoint is the element of Endpoints to use while it responds.
	// The default is a random one, which spreads clients over the nodes.
	PreferredEndpoint string
	// LedgerID is the ledger_id of the cluster's trust.json. A node of another
	// ledger, such as one that outlived a restore, serves no call of this client.
	// The default is the ledger of the first node that responds.
	LedgerID string

	// DisableDiscovery keeps the client to Endpoints. By default, a client that
	// reaches a node at the node's own client address follows the cluster's members.
	DisableDiscovery bool
	// MembersFile, unless empty, keeps the discovered members across restarts.
	MembersFile string
	// OnSuccession, unless nil, is called on any goroutine when the client has left its ledger for a successor, which needs discovery. It must not block.
	OnSuccession func(Succession)
	// DiscoveryInterval is the longest time for which an idle client sends no request.
	DiscoveryInterval time.Duration

	// ClientID names this client in the ledger. Unless FirstRequestNumber is
	// set, it has at most 82 bytes, and the ID of a random session is appended, so that
	// a restarted process cannot receive the outcomes of its predecessor's requests.
	ClientID string
	// FirstRequestNumber makes the client use ClientID verbatim. It must exceed
	// every request number that has ever been sent under that ClientID.
	FirstRequestNumber uint64

	// Timeout bounds a call whose context has no deadline.
	Timeout time.Duration
	// AttemptTimeout bounds one attempt on one node.
	AttemptTimeout time.Duration
	// MinHedgeDelay is the lower bound of the delay after which an unanswered
	// request is also sent to another node. A negative value disables hedging.
	MinHedgeDelay time.Duration

	// TLSConfig applies to https endpoints, and may hold a client certificate.
	// Nil selects the system's roots. LoadCredentials fills it from files.
	TLSConfig *tls.Config
	// Token is a bearer token. It takes precedence over a client certificate,
	// and is sent over plain HTTP only to loopback.
	Token string

	// authority is set by LoadCredentials.
	authority *authorityFile
}

// Client accesses one cluster. It is safe for concurrent use. An idle Client
// has no goroutine and retains at most three connections.
type Client struct {
	options  Options
	session  *clientSession
	clock    clusterClock
	window   requestWindow
	balancer *balancer
	hedging  hedgePolicy
	link     linkLimit
	pool     connectionPool
	// discovery is nil if the endpoints are fixed.
	discovery *memberDiscovery

	// ledgerID is nil until Options or a response names the ledger. Then only a succession changes it.
	ledgerID            atomic.Pointer[string]
	hasAskedForLedgerID atomic.Bool
	// principalName is nil until the first write under a chosen client ID or the first import, and then constant.
	principalName atomic.Pointer[string]

	// lifetime ends at Close. It bounds the attempts that no call awaits.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// nextStandbyCheck is nil before the first call.
	nextStandbyCheck atomic.Pointer[time.Time]

	sessionMutex sync.Mutex
	sessionToken TransactionID
}

// New validates options and returns a Client. It opens no connection.
func New(options Options) (*Client, error) {
	if err := options.checkOptions(); err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	balancer, err := newBalancer(options.Endpoints, options.PreferredEndpoint)
	if err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	for _, target := range balancer.endpoints {
		if err := target.setToken(options.Token); err != nil {
			return nil, fmt.Errorf("create client: %w", err)
		}
	}
	setDefault(&options.Timeout, DefaultTimeout)
	setDefault(&options.AttemptTimeout, DefaultAttemptTimeout)
	setDefault(&options.MinHedgeDelay, DefaultMinHedgeDelay)
	setDefault(&options.DiscoveryInterval, DefaultDiscoveryInterval)

	c := &Client{options: options, session: &clientSession{name: options.ClientID}, balancer: balancer}
	if options.FirstRequestNumber == 0 {
		c.session = generateSession(options.ClientID, &c.clock)
	}
	if options.LedgerID != "" {
		c.ledgerID.Store(&options.LedgerID)
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.window.initialize(max(options.FirstRequestNumber, 1))
	c.hedging.initialize(options.MinHedgeDelay)
	c.startDiscovery()
	return c, nil
}

func (o *Options) checkOptions() error {
	switch {
	case len(o.Endpoints) == 0:
		return errors.New("Options.Endpoints is empty")
	case !utf8.ValidString(o.ClientID):
		return fmt.Errorf("Options.ClientID %.64q is not valid UTF-8", o.ClientID)
	case o.FirstRequestNumber == 0 && len(o.ClientID) > maxClientNameBytes:
		return fmt.Errorf("Options.ClientID has %d bytes, the limit is %d", len(o.ClientID), maxClientNameBytes)
	case o.FirstRequestNumber != 0 && o.ClientID == "":
		return fmt.Errorf("Options.FirstRequestNumber=%d requires Options.ClientID", o.FirstRequestNumber)
	case strings.ContainsFunc(o.Token, func(character rune) bool { return character <= ' ' || character > '~' }):
		return errors.New("the token has a space, a control character or a character outside ASCII")
	case strings.Trim(o.LedgerID, "0123456789abcdef") != "":
		return fmt.Errorf("Options.LedgerID is %.64q, expected the lowercase hexadecimal ledger_id of trust.json", o.LedgerID)
	case o.DiscoveryInterval < 0:
		return fmt.Errorf("Options.DiscoveryInterval=%v must not be negative", o.DiscoveryInterval)
	case o.Timeout < 0 || o.AttemptTimeout < 0:
		return fmt.Errorf("Options.Timeout=%v and Options.AttemptTimeout=%v must not be negative", o.Timeout, o.AttemptTimeout)
	}
	return nil
}

func setDefault(duration *time.Duration, defaultValue time.Duration) {
	if *duration == 0 {
		*duration = defaultValue
	}
}

// GetClientID returns the client ID of this client's requests, with its suffix.
// The suffix starts with a date, which changes once a day, and at the first response if the local clock is a day behind.
func (c *Client) GetClientID() string {
	return c.session.getRequestID(0).ClientID
}

// Close closes the connections that no call uses. Calls in progress complete,
// and later calls fail with ErrClosed.
func (c *Client) Close() {
	c.endLifetime()
	c.pool.closePool()
	if c.discovery != nil {
		c.discovery.waitForSave()
	}
}

// GetSessionToken returns the highest committed ID that this client has seen,
// or the zero ID.
func (c *Client) GetSessionToken() TransactionID {
	c.sessionMutex.Lock()
	defer c.sessionMutex.Unlock()
	return c.sessionToken
}

// AdvanceSessionToken makes later session reads include the committed
// transaction id, such as another client's token. A lower id has no effect.
func (c *Client) AdvanceSessionToken(id TransactionID) {
	c.sessionMutex.Lock()
	defer c.sessionMutex.Unlock()
	if id.IsAfter(c.sessionToken) {
		c.sessionToken = id
	}
}

// getDeadline returns the deadline of a call that starts now.
func (c *Client) getDeadline(ctx context.Context) time.Time {
	if deadline, exists := ctx.Deadline(); exists {
		return deadline
	}
	return time.Now().Add(c.options.Timeout)
}
