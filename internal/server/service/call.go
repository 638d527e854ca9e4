package service

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/usage"
)

// Call is the context of one request: its deadline, its client and the resources
// that it holds. One goroutine at a time passes it to a Service. It may be started
// again after Finish, so that a request allocates nothing.
type Call struct {
	lazyContext
	// Credentials holds what the request presented; unused elements are zero.
	Credentials [2]access.Credential
	// CredentialFailure is why the request has no valid credential, or nil.
	CredentialFailure *Error
	Scope             RequestScope
	// Cache may be nil. Finish clears it.
	Cache *ConnectionCache
	// Trace begins at Start.
	Trace usage.Trace
	// GetBufferedBytes returns the memory of the request and of the response so far.
	GetBufferedBytes func() int

	client       *admission.Client
	memory       admission.Reservation
	worker       admission.Slot
	lease        *admission.Lease
	isStream     bool
	lines        lineHistory
	explanations explanationBudget

	operation         *Operation
	principal         *access.Principal
	hasAuthorizedKeys bool
	// expectedPrincipal, unless empty, is the only name as which the call may execute.
	expectedPrincipal string

	// isCharged is set once the rate limit has admitted the request, and with it chargedBytes.
	isCharged    bool
	chargedBytes int
	// clientID and requestNumber are those of the submitted request.
	clientID      []byte
	requestNumber uint64

	keys     [1][]byte
	requests [1]transaction.Request
	results  [1]transaction.Result
}

// ConnectionCache saves the requests of one connection the lookups of their principal. One Call at a time may have it.
type ConnectionCache struct {
	lookup access.CachedLookup
	// account is that of accountOwner.
	account      *usage.Account
	accountOwner *access.Principal
}

func (c *Call) getCache() *ConnectionCache {
	if c.Cache == nil {
		c.Cache = &ConnectionCache{}
	}
	return c.Cache
}

// Start begins a request that ends with client. RestartTimeout gives it its deadline.
func (c *Call) Start(client *admission.Client) {
	c.client, c.memory = client, client.NewReservation()
	c.Trace = usage.Trace{StartedAt: time.Now()}
	client.StartRequest("")
}

// RestartTimeout moves the deadline to timeout from now. No method of a Service may be using c.
func (c *Call) RestartTimeout(timeout time.Duration) {
	c.resetContext(c.client, time.Now().Add(timeout))
}

// Finish releases all that the request holds.
func (c *Call) Finish() {
	c.RetainResponse(0)
	c.lease.Release()
	c.client, c.memory, c.lease, c.isStream = nil, admission.Reservation{}, nil, false
	c.resetContext(context.Background(), time.Time{})
	c.Credentials, c.CredentialFailure = [2]access.Credential{}, nil
	c.operation, c.principal, c.hasAuthorizedKeys = nil, nil, false
	c.Scope, c.lines, c.expectedPrincipal = RequestScope{}, lineHistory{}, ""
	c.isCharged, c.chargedBytes, c.clientID, c.requestNumber = false, 0, nil, 0
	c.keys[0], c.Cache, c.explanations = nil, nil, explanationBudget{}
	c.SetTask(nil)
}

// GetPrincipal returns the authorized principal. It is nil for an operation of ScopePublic.
func (c *Call) GetPrincipal() *access.Principal {
	return c.principal
}
