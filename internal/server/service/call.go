package service

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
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
	// ReserveMemory accounts for extraBytes besides the request and the response so far.
	ReserveMemory func(extraBytes int) *Error

	operation         *Operation
	principal         *access.Principal
	hasAuthorizedKeys bool

	keys     [1][]byte
	requests [1]transaction.Request
	results  [1]transaction.Result
}

// Start begins a request that ends with parent, or after timeout.
func (c *Call) Start(parent context.Context, timeout time.Duration) {
	c.resetContext(parent, time.Now().Add(timeout))
}

// RestartTimeout moves the deadline to timeout from now. No method of a Service may be using c.
func (c *Call) RestartTimeout(timeout time.Duration) {
	c.resetContext(c.parent, time.Now().Add(timeout))
}

// Finish releases all that the request holds.
func (c *Call) Finish() {
	c.resetContext(context.Background(), time.Time{})
	c.Credentials, c.CredentialFailure = [2]access.Credential{}, nil
	c.operation, c.principal, c.hasAuthorizedKeys = nil, nil, false
	c.keys[0] = nil
}

// GetPrincipal returns the authorized principal. It is nil for an operation of ScopePublic.
func (c *Call) GetPrincipal() *access.Principal {
	return c.principal
}
