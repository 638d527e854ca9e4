package client

import (
	"cmp"
	"context"
	"regexp"
	"time"
)

// A request ID executes at most once per ledger and principal. A client therefore fixes both before the first attempt of a write.

const (
	headerPrincipal       = "Ledger-Principal"
	headerMatchTags       = "Ledger-Match-Tags"
	headerMatchPrincipals = "Ledger-Match-Principals"
	headerFindRequest     = "Ledger-Find-Request"
	// anyPrincipal as headerPrincipal lets a relaying node answer whoamiPath.
	anyPrincipal = "*"
	// invalidPrincipal is the name of no principal.
	invalidPrincipal = "?"
)

// actualPrincipalPattern matches a node's answer to a headerPrincipal of another principal.
var actualPrincipalPattern = regexp.MustCompile(`the credential belongs to principal "([!#-~]*)"`)

// requestMatching asks a node to look for attempts that an earlier process may have made in another scope.
type requestMatching struct {
	// taggedPrefix, unless empty, starts the client IDs that may have run under any ledger's tag. "*" selects all.
	taggedPrefix string
	// includesPrincipals makes a request a conflict if another principal has a retained or expired outcome for its ID.
	includesPrincipals bool
	// claimsIDs makes it a conflict if another principal has claimed its ID. includesPrincipals implies it.
	claimsIDs bool
	// soughtNumber, unless zero, asks whoamiPath whether that request of the client taggedPrefix has executed.
	soughtNumber uint64
}

// executeChange is executeRequest for a request that changes the cluster.
func (c *Client) executeChange(ctx context.Context, r request) callResult {
	if failure := c.probeCluster(ctx, r.deadline, false); failure != nil {
		return callResult{failure: failure}
	}
	return c.executeRequest(ctx, r)
}

// probeCluster sends a request if no response has yet named the ledger or, with needsDate, the cluster's time.
func (c *Client) probeCluster(ctx context.Context, deadline time.Time, needsDate bool) *Error {
	if c.getLedgerID() == anyLedgerID && !c.hasAskedForLedgerID.Load() || needsDate && c.clock.needsMeasurement(time.Now()) {
		result := c.executeRequest(ctx, request{target: probePath, class: classLocalRead, deadline: deadline})
		// Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
		if result.failure != nil && (result.endpoint == nil || result.failure.Code.isRetryable()) {
			return result.failure
		}
		c.hasAskedForLedgerID.Store(true)
	}
	return nil
}

// executeTransactions is executeChange for a request with request IDs.
func (c *Client) executeTransactions(ctx context.Context, r request) callResult {
	if failure := c.bindPrincipal(ctx, r.deadline); failure != nil {
		return callResult{failure: failure}
	}
	return c.executeChange(ctx, r)
}

// bindPrincipal makes every later request name the current principal. An admin can
// assign any credential to another principal, and a later handshake can present another certificate.
func (c *Client) bindPrincipal(ctx context.Context, deadline time.Time) *Error {
	if !c.options.hasCredential() || c.principalName.Load() != nil {
		return nil
	}
	query := request{target: whoamiPath, principalName: anyPrincipal, isPrincipalQuery: true, class: classLinearizableRead, deadline: deadline}
	var own Principal
	result := c.executeRequest(ctx, query)
	if result.failure == nil {
		result.failure = decodeBody(result.body, &own)
	}
	if failure := result.failure; failure != nil && result.endpoint != nil && !failure.Code.isRetryable() && failure.Code != ErrUnauthenticated && failure.Code != ErrInvalidRequest {
		// A proxy has refused whoamiPath.
		result.failure = cmp.Or(c.executeRequest(ctx, *newFallbackPrincipalQuery(query)).failure, failure)
	}
	if failure := result.failure; failure != nil {
		if failure.Code == ErrInvalidRequest {
			return nil // This node ignores headerPrincipal. The next write asks again.
		}
		match := actualPrincipalPattern.FindStringSubmatch(failure.Message)
		if failure.Code != ErrUnauthenticated || match == nil {
			failure.Outcome = "" // It describes the query.
			return failure
		}
		own.Name = match[1]
	}
	c.principalName.CompareAndSwap(nil, &own.Name)
	return nil
}

// newFallbackPrincipalQuery returns a write without a body, which is routed wherever writes are. A node refuses it with actualPrincipalPattern.
func newFallbackPrincipalQuery(query request) *request {
	query.target, query.contentType, query.principalName, query.isPrincipalQuery = fallbackProbePath, contentTypeJSON, invalidPrincipal, false
	return &query
}

// fetchWritingPrincipal returns the principal of this client's later writes.
func (c *Client) fetchWritingPrincipal(ctx context.Context) (ownPrincipalBody, error) {
	if failure := c.bindPrincipal(ctx, c.getDeadline(ctx)); failure != nil {
		return ownPrincipalBody{}, failure
	}
	return c.fetchOwnPrincipal(ctx)
}
